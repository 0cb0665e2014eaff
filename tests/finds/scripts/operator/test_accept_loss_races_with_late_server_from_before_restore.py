"""`metadata accept-loss` undoes a restore if the server that missed it starts 4.2 s after the command.

All etcd directories are empty. Metadata servers 0 and 1 are current and up throughout.
--control starts metadata server 2 before the command.
"""
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.waiting import wait_until
from long_log_support import remove_directories, report_outcome, restore_and_extend_log

with ConfiguredCluster() as cluster:
    contents = restore_and_extend_log(cluster)
    remove_directories(cluster, "etcd-0", "etcd-1", "etcd-2")
    for kind in ("storage", "etcd"):
        cluster.start_all(kind)
    for index in range(3 if "--control" in sys.argv else 2):
        cluster.start_daemon(f"metadata-{index}")
    time.sleep(4)
    wait_until(lambda: "accept-loss" in cluster.run("status", check=False).stdout)
    process = cluster.start_command("command", "metadata", "accept-loss")
    if "--control" not in sys.argv:
        time.sleep(4.2)
        cluster.start_daemon("metadata-2")
    sys.exit(report_outcome(cluster, process, contents))
