#!/usr/bin/python3
"""In a network with an MTU of 9000, the path from the metadata leader to one storage server drops packets of
over 1500 bytes. Then another storage server is killed.

The control drops no packets.
"""
import time

from control_load import CheckedLoad, apply_rule, log_state
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from shaped_cluster import ShapedCluster

DURATION_S, MAX_LATENCY_S = 30, 15

enter_private_namespaces()
with ShapedCluster(4, 12, "256MiB", shard_count=2, client_count=2) as cluster:
    load = CheckedLoad(cluster, block_count=24, interval_s=0.2)
    leader_address = cluster.addresses[cluster.find_leader()]
    if not IS_CONTROL:
        apply_rule(cluster, "storage-1", f"ip saddr {leader_address} meta length > 1500 drop")
    time.sleep(3)
    start_time = time.monotonic()
    cluster.kill("storage-2")
    while time.monotonic() < start_time + DURATION_S:
        time.sleep(5)
        log_state(cluster, load, start_time)
    latencies = load.get_max_latency(start_time)
    print(cluster.try_run("status")[1][:1500])
    load.stop()
    exit_with_comparison(
        f"every request ends within {MAX_LATENCY_S} s",
        f"longest latencies in seconds: {latencies}; errors: {load.errors}",
        max(latencies.values()) > MAX_LATENCY_S or load.errors,
    )
