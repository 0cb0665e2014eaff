#!/usr/bin/python3
"""The link of one storage server loses 30% of its packets for 1.5 s, and then all. It never has a queue.

Each attempt uses a new cluster. The control has no period of partial loss.
"""
import os
import subprocess
import sys
import time

from control_load import CheckedLoad
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison, log_event
from harness.waiting import poll_until
from shaped_cluster import ShapedCluster

MAX_STALL_S, ATTEMPT_COUNT, STALL_EXIT_STATUS = 3, 20, 3

if "--attempt" not in sys.argv:
    statuses = []
    while len(statuses) < ATTEMPT_COUNT and STALL_EXIT_STATUS not in statuses:
        statuses.append(subprocess.run([sys.executable, *sys.argv, "--attempt"]).returncode)
        assert statuses[-1] in (0, STALL_EXIT_STATUS), f"the attempt exited with {statuses[-1]}"
    exit_with_comparison(
        f"requests resume within {MAX_STALL_S} s of the cut",
        f"{statuses.count(STALL_EXIT_STATUS)} of {len(statuses)} attempts took longer",
        STALL_EXIT_STATUS in statuses,
    )

enter_private_namespaces()
with ShapedCluster(4, 4, "256MiB", shard_count=4, client_count=2) as cluster:
    load = CheckedLoad(cluster, block_count=24, interval_s=0.2)
    time.sleep(1)
    if not IS_CONTROL:
        cluster.cut_links(["storage-1"], cluster.nodes, "lossy")
    time.sleep(1.5)
    with cluster.partition("storage-1"):
        cut_time = time.monotonic()
        time.sleep(1)
        poll_until(lambda: load.count_stalled_requests(0.5) == 0, 20)
        stall_s = time.monotonic() - cut_time
    load.stop()
    log_event(f"requests resumed {stall_s:.2f} s after the cut")
os._exit(STALL_EXIT_STATUS if stall_s > MAX_STALL_S else 0)
