"""A segmented checkpoint whose regions are under two stripes cannot move off a narrow job's servers (B4, B3).

Each of 256 ranks has a region of 4 MiB, which is one stripe of four units of 1 MiB. With --control the stripe
unit is 64 KiB, so a region has 16 stripes.
"""
from harness import IS_CONTROL, compute_latency_s, print_rates, report_result, start_cluster

DURATION_S = 15
JOBS = [
    {
        "name": "checkpoint",
        "weight": 1,
        "processes": 256,
        "operation": "write",
        "pattern": "segmented",
        "request_size": "64KiB",
        "file_size": "1024MiB",
        "stripe_unit": "64KiB" if IS_CONTROL else "1MiB",
    },
    {
        "name": "narrow",
        "weight": 8,
        "processes": 32,
        "operation": "write",
        "pattern": "interleaved",
        "request_size": "256KiB",
        "file_size": "64MiB",
        "servers": [0, 1],
        "start_s": 1,
    },
]

with start_cluster(8, bandwidth_mib_s=32, disk_size="1GiB") as cluster:
    trace = cluster.run_workload(JOBS, DURATION_S)
print_rates(trace, DURATION_S)
latency_s = compute_latency_s(trace["checkpoint"])
report_result("no checkpoint write takes over 3 s", f"slowest write {latency_s:.1f} s", latency_s > 3)
