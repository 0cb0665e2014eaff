"""Beside a narrow writer on 2 of 12 servers, reads of a wide streaming reader wait for over 10 s (B4, B3).

With --control the narrow writer does not run.
"""
from harness import IS_CONTROL, compute_latency_s, print_rates, report_result, start_cluster

DURATION_S = 25
jobs = [
    {
        "name": "stream",
        "weight": 1,
        "processes": 32,
        "operation": "read",
        "pattern": "segmented",
        "request_size": "1MiB",
        "file_size": "1024MiB",
        "stripe_unit": "1MiB",
    }
]
if not IS_CONTROL:
    jobs.append(
        {
            "name": "narrow",
            "weight": 8,
            "processes": 64,
            "operation": "write",
            "pattern": "interleaved",
            "request_size": "256KiB",
            "file_size": "64MiB",
            "servers": [0, 1],
            "start_s": 2,
        }
    )

with start_cluster(12, bandwidth_mib_s=24, disk_size="512MiB") as cluster:
    trace = cluster.run_workload(jobs, DURATION_S)
print_rates(trace, DURATION_S)
latency_s = compute_latency_s(trace["stream"])
report_result("no read takes over 2 s", f"slowest read {latency_s:.1f} s", latency_s > 2)
