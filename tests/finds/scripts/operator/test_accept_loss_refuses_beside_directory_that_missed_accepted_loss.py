"""`metadata accept-loss` refuses if server 2 missed a restore and server 1 a later accepted loss.

Server 0 is current, and all storage servers are up. --control lets server 1 take part in the first command.
"""
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.waiting import wait_until
from long_log_support import remove_directories, report_outcome, restore_and_extend_log

with ConfiguredCluster() as cluster:
    contents = restore_and_extend_log(cluster)
    for server_count in (2 if "--control" in sys.argv else 1, 3):
        remove_directories(cluster, "etcd-0", "etcd-1", "etcd-2")
        for kind in ("storage", "etcd"):
            cluster.start_all(kind)
        for index in range(server_count):
            cluster.start_daemon(f"metadata-{index}")
        time.sleep(5)
        wait_until(lambda: "accept-loss" in cluster.run("status", check=False).stdout)
        exit_status = report_outcome(
            cluster, cluster.start_command("command", "metadata", "accept-loss"), contents
        )
        time.sleep(6)
        cluster.stop_all(signal.SIGKILL)
sys.exit(exit_status)
