"""A limited job that reads one wide file at random waits for seconds, although it is below its limit (F3,
B4).

It has the same cause as test_limited_job_stalls_below_its_limit.py. The job asks for 20 reads of 4 KiB a
second, which is 0.4 of its limit. With --control it has no limit.
"""
from harness import IS_CONTROL, compute_latency_s, print_rates, report_result, start_cluster

DURATION_S = 10
JOBS = [
    {
        "name": "analysis",
        "processes": 16,
        "operation": "read",
        "pattern": "random",
        "request_size": "4KiB",
        "file_size": "512MiB",
        "rate_per_s": 20,
    }
]

with start_cluster(16, bandwidth_mib_s=128, disk_size="256MiB") as cluster:
    cluster.run_command("job", "set", "analysis", "--limit", 0 if IS_CONTROL else "200KiB/s")
    trace = cluster.run_workload(JOBS, DURATION_S)
print_rates(trace, DURATION_S, step_s=2)
latency_s = compute_latency_s(trace["analysis"])
report_result("no read takes over 2 s", f"slowest read {latency_s:.3f} s", latency_s > 2)
