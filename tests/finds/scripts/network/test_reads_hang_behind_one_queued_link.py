#!/usr/bin/python3
"""Foreign traffic keeps 0.9 s queued at the port of one of four storage servers. No packet is lost.

Every group has a copy on a server with an idle link. The control has a queue of 0.3 s.
"""
import time

from control_load import CheckedLoad, fill_queue, log_state
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from shaped_cluster import ShapedCluster

QUEUE_S, DURATION_S, MAX_LATENCY_S = 0.3 if IS_CONTROL else 0.9, 30, 10

enter_private_namespaces()
with ShapedCluster(4, 2, "256MiB", shard_count=2, client_count=2) as cluster:
    load = CheckedLoad(cluster)
    time.sleep(2)
    start_time = time.monotonic()
    with fill_queue(cluster, "storage-1", QUEUE_S):
        while time.monotonic() < start_time + DURATION_S:
            time.sleep(5)
            log_state(cluster, load, start_time)
        latencies = load.get_max_latency(start_time)
    load.stop()
    exit_with_comparison(
        f"every request ends within {MAX_LATENCY_S} s",
        f"longest latencies in seconds: {latencies}; errors: {load.errors}",
        max(latencies.values()) > MAX_LATENCY_S or load.errors,
    )
