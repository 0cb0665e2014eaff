#!/usr/bin/python3
"""Two writers of equal weight share four servers whose links are the limit.

One has 16 requests of 64 KiB in flight, and the other 128 of 1 MiB. In the control, both use 64 KiB.
"""
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from link_jobs import build_workload, compute_rate_mib_s
from link_load import Benchmark
from shaped_cluster import ShapedCluster

DURATION_S = 14

enter_private_namespaces()
with ShapedCluster(storage_count=4, disk_count=1, disk_size="2GiB", client_count=2) as cluster:
    small = Benchmark(cluster, "small", build_workload("small", "write", 16, "64KiB", DURATION_S), "c0")
    large_workload = build_workload("large", "write", 128, "64KiB" if IS_CONTROL else "1MiB", DURATION_S)
    large = Benchmark(cluster, "large", large_workload, "c1")
    for node in cluster.storage_nodes:
        cluster.limit_link(node, 400)
    small.start(2), large.start(2)
    trace = small.wait_for_trace() + large.wait_for_trace()
    small_rate, large_rate = (compute_rate_mib_s(trace, job, 4, DURATION_S) for job in ("small", "large"))
    share = small_rate / (small_rate + large_rate)
    exit_with_comparison(
        "40% of the bytes for the small writes; under 30% counts as the bug",
        f"{share:.0%} ({small_rate:.0f} against {large_rate:.0f} MiB/s)",
        share < 0.3,
    )
