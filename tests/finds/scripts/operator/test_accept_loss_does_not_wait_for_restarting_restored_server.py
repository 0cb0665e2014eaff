"""`metadata accept-loss` undoes a restore if the only current metadata server is down for its first 12 s.

All etcd directories and metadata directory 1 are empty, and host 2 missed the restore.
--control keeps metadata server 0 up. With --keep-etcd, host 0 keeps its etcd log and reboots as a whole.
"""
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.waiting import wait_until
from long_log_support import KINDS, remove_directories, report_outcome, restore_and_extend_log

with ConfiguredCluster() as cluster:
    contents = restore_and_extend_log(cluster)
    remove_directories(cluster, "etcd-1", "etcd-2", "metadata-1")
    stopped_kinds = KINDS
    if "--keep-etcd" not in sys.argv:
        remove_directories(cluster, "etcd-0")
        stopped_kinds = ("metadata",)
    if "--control" in sys.argv:
        stopped_kinds = ()
    for kind in ("storage", *KINDS):
        cluster.start_all(kind)
    time.sleep(6)
    wait_until(lambda: "accept-loss" in cluster.run("status", check=False).stdout)
    for kind in stopped_kinds:
        cluster.stop(f"{kind}-0", signal.SIGKILL)
    process = cluster.start_command("command", "metadata", "accept-loss")
    time.sleep(12)
    for kind in stopped_kinds:
        cluster.start_daemon(f"{kind}-0")
    sys.exit(report_outcome(cluster, process, contents))
