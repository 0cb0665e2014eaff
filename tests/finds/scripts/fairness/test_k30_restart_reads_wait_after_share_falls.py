"""When a heavier job arrives, reads of a restart wait for over 2 s (B4).

The restart has about 0.7 s of its share in flight. With --control the writer does not run.
"""
from harness import IS_CONTROL, compute_latency_s, print_rates, report_result, start_cluster

DURATION_S = 8
JOBS = [
    {
        "name": "restart",
        "weight": 1,
        "processes": 16,
        "operation": "read",
        "pattern": "segmented",
        "request_size": "1MiB",
        "file_size": "1024MiB",
        "prepare": {"pattern": "interleaved", "processes": 250, "request_size": "64KiB", "think_ms": 5},
    },
    {
        "name": "writer",
        "weight": 8,
        "processes": 64,
        "operation": "write",
        "pattern": "interleaved",
        "request_size": "256KiB",
        "file_size": "128MiB",
        "start_s": 1.5,
    },
]

with start_cluster(6, bandwidth_mib_s=64, disk_size="1GiB") as cluster:
    trace = cluster.run_workload(JOBS[:1] if IS_CONTROL else JOBS, DURATION_S)
print_rates(trace, DURATION_S, step_s=2)
latency_s = compute_latency_s(trace["restart"])
report_result("no read takes over 2 s", f"slowest read {latency_s:.1f} s", latency_s > 2)
