"""A member whose host returns during `metadata accept-loss` exits with 0, so systemd does not restart it.

With --control, the hosts return after the command.
"""
import random
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files


def run_attempt(cluster):
    """Return whether the bug has shown."""
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    put_files(cluster, "files", 3, 1000)
    cluster.stop_all(signal.SIGKILL)
    cluster.start_all("storage")
    cluster.start_daemon("etcd-0")
    cluster.start_daemon("metadata-0")
    time.sleep(2)
    process = cluster.start_command("command", "metadata", "accept-loss")
    if "--control" in sys.argv:
        process.wait(60)
    else:
        time.sleep(4.1 + random.random() / 3)
    for index in (1, 2):
        cluster.start_daemon(f"etcd-{index}")
        cluster.start_daemon(f"metadata-{index}")
    result = cluster.run("status", "--wait", 30, check=False)
    exit_statuses = [cluster.processes[f"etcd-{index}"].poll() for index in range(3)]
    print(f"expected: no member exits with 0, and a healthy cluster\ngot: {exit_statuses=}\n{result.stdout}")
    if any(exit_statuses):
        for index, exit_status in enumerate(exit_statuses):
            if exit_status:
                cluster.start_daemon(f"etcd-{index}")  # As systemd does.
        result = cluster.run("status", "--wait", 30, check=False)
        print(f"after the restart of the failed members: {result.stdout}")
    return 0 in exit_statuses or result.returncode != 0


for attempt in range(2 if "--control" in sys.argv else 12):
    with ConfiguredCluster() as cluster:
        if run_attempt(cluster):
            sys.exit(1)
