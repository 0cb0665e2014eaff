#!/usr/bin/python3
"""A job writes from a client with a link of 100 Mbit/s, beside an equal-weight job on an unlimited client.

The four servers have links of 1 Gbit/s, of which the slow client can use 5%. In the control, the second job
writes at the same rate, but its link is not the limit.
"""
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from link_jobs import build_workload, compute_rate_mib_s
from link_load import Benchmark
from shaped_cluster import ShapedCluster

DURATION_S, SLOW_START_S = 18, 6

enter_private_namespaces()
with ShapedCluster(storage_count=4, disk_count=1, disk_size="1GiB", client_count=2) as cluster:
    slow_keys = f"start_s = {SLOW_START_S}\n" + ("rate_per_s = 188" if IS_CONTROL else "")
    fast = Benchmark(cluster, "fast", build_workload("fast", "write", 32, "1MiB", DURATION_S), "c0")
    slow = Benchmark(
        cluster, "slow", build_workload("slow", "write", 128, "64KiB", DURATION_S, slow_keys), "c1"
    )
    for node in cluster.storage_nodes:
        cluster.limit_link(node, 1000)
    if not IS_CONTROL:
        cluster.limit_link("c1", 100)
    fast.start(), slow.start()
    trace = fast.wait_for_trace() + slow.wait_for_trace()
    alone_rate = compute_rate_mib_s(trace, "fast", 1, SLOW_START_S - 1)
    fast_rate, slow_rate = (
        compute_rate_mib_s(trace, job, DURATION_S - 10, DURATION_S) for job in ("fast", "slow")
    )
    exit_with_comparison(
        f"the fast client keeps over half of the {alone_rate:.0f} MiB/s that it writes alone",
        f"{fast_rate:.0f} MiB/s beside {slow_rate:.0f} MiB/s of the slow client",
        fast_rate < alone_rate / 2,
    )
