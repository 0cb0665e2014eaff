#!/usr/bin/python3
"""One storage server is cut off for a few seconds, up to six times. No other link ever fails.

The control pauses the server instead.
"""
import time

from control_load import CheckedLoad
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison, log_event
from shaped_cluster import ShapedCluster

enter_private_namespaces()
with ShapedCluster(4, 8, "256MiB", shard_count=2, client_count=2) as cluster:
    load = CheckedLoad(cluster, block_count=32, interval_s=0.3)
    down_paths = []
    for duration_s in (5, 6, 4, 5, 6, 4):
        cluster.wait_until_settled()
        with (cluster.pause if IS_CONTROL else cluster.partition)("storage-1"):
            time.sleep(duration_s)
        time.sleep(4)
        status = cluster.get_status()
        down_paths = [
            "/".join(disk["path"].split("/")[-2:])
            for disk in status["disks"]
            if not disk["is_up"] and "/storage-1/" not in disk["path"]
        ]
        log_event(f"4 s after a fault of {duration_s} s: {status['health']}, {status['problems'][:3]}")
        if down_paths:
            break
    load.stop()
    exit_with_comparison("the disks of the other servers stay up", f"down: {down_paths}", down_paths)
