#!/usr/bin/python3
"""A job of weight 1 reads 8 KiB requests beside a job of weight 8, on two servers whose links are the limit.

In the control, its requests have 16 KiB.
"""
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from link_jobs import build_workload, compute_rate_mib_s
from link_load import Benchmark
from shaped_cluster import ShapedCluster

DURATION_S, LAYOUT = 13, "servers = [0, 1]"

enter_private_namespaces()
with ShapedCluster(storage_count=4, disk_count=1, disk_size="1GiB", client_count=2) as cluster:
    heavy_workload = build_workload("heavy", "read", 64, "64KiB", DURATION_S, f"{LAYOUT}\nweight = 8")
    light_workload = build_workload("light", "read", 256, "64KiB", DURATION_S, LAYOUT).replace(
        'request_size = "64KiB"', f'request_size = "{16 if IS_CONTROL else 8}KiB"'
    )
    heavy = Benchmark(cluster, "heavy", heavy_workload, "c0")
    light = Benchmark(cluster, "light", light_workload, "c1")
    for node in cluster.storage_nodes:
        cluster.limit_link(node, 300)
    heavy.start(2), light.start(2)
    trace = heavy.wait_for_trace() + light.wait_for_trace()
    heavy_rate, light_rate = (compute_rate_mib_s(trace, job, 3, DURATION_S) for job in ("heavy", "light"))
    share = heavy_rate / (heavy_rate + light_rate)
    exit_with_comparison(
        "at least 71% of the bytes for the job of weight 8, which is 80% of its share",
        f"{share:.0%} ({heavy_rate:.0f} against {light_rate:.0f} MiB/s)",
        share < 0.71,
    )
