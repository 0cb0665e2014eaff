"""If the metadata servers restart during `metadata accept-loss`, several etcd members each form a cluster.

With --one-server, only one metadata server is up during the command. --control omits the restart.
--short makes 3 attempts instead of 12.
"""
import random
import shutil
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files

DOUBT_CONFIRMATION_S = 4
metadata_indexes = [0] if "--one-server" in sys.argv else [0, 1, 2]


def run_attempt(cluster, restart_delay_s):
    """Return whether the bug has shown, or None if the command failed and no member formed a cluster."""
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    put_files(cluster, "files", 3, 1000)
    time.sleep(6)
    cluster.stop_all(signal.SIGKILL)
    for name in ("etcd-1", "etcd-2", "metadata-1", "metadata-2"):
        shutil.rmtree(cluster.directory / name)
    cluster.start_all("storage")
    for index in (2, 1, 0):
        cluster.start_daemon(f"etcd-{index}")
        time.sleep(0.015)
    for index in metadata_indexes:
        cluster.start_daemon(f"metadata-{index}")
    time.sleep(2 + random.random() / 4)
    process = cluster.start_command("command", "metadata", "accept-loss")
    if "--control" not in sys.argv:
        time.sleep(restart_delay_s)
        for index in metadata_indexes:
            cluster.stop(f"metadata-{index}", signal.SIGKILL)
        for index in metadata_indexes:
            cluster.start_daemon(f"metadata-{index}")
    process.wait(45)
    for index in {0, 1, 2} - set(metadata_indexes):
        cluster.start_daemon(f"metadata-{index}")
    founders = [index for index in range(3) if "forms a new cluster" in cluster.read_log(f"etcd-{index}")]
    print(f"accept-loss exited with {process.returncode}; members {founders} formed a cluster")
    if not founders and process.returncode == 1:
        return None
    result = cluster.run("status", "--wait", 30, check=False)
    print(f"expected: one cluster, which is healthy\ngot: {result.stdout}")
    if result.returncode != 0:
        contents = put_files(cluster, "later", 3, 1000)
        cluster.stop_all(signal.SIGKILL)
        for kind in ("etcd", "metadata", "storage"):
            cluster.start_all(kind)
        print("after a full restart:", cluster.run("status", "--wait", 30, check=False).stdout)
        print("differences:", compare_files(cluster, contents))
    return result.returncode != 0 or len(founders) != 1


verdicts = []
for attempt in range(2 if "--control" in sys.argv else 3 if "--short" in sys.argv else 12):
    with ConfiguredCluster() as cluster:
        verdicts.append(run_attempt(cluster, DOUBT_CONFIRMATION_S + random.random() / 10))
        if verdicts[-1]:
            sys.exit(1)
assert False in verdicts, "no verdict: accept-loss failed in every attempt"
