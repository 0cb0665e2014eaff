"""One mkdir on an otherwise idle mount waits 6 s if it starts 0.6 to 2.2 s after the leader became silent.

With --control, the mkdir starts together with the fault, before any lease poll has failed.
"""
import os
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison

MAX_DURATION_S = 4

enter_private_namespaces()
with NamespaceCluster(storage_count=3, client_count=1, uses_tmpfs=True) as cluster:
    mount, leader = cluster.start_mount("c0"), cluster.find_leader()
    os.mkdir(mount / "before")
    with cluster.pause(leader):
        time.sleep(0 if IS_CONTROL else 1.4)
        start_time = time.monotonic()
        os.mkdir(mount / "after")
        duration_s = time.monotonic() - start_time
    exit_with_comparison(f"under {MAX_DURATION_S} s", f"{duration_s:.2f} s", duration_s >= MAX_DURATION_S)
