"""A backlogged job with a limit gets nothing for over 10 s, again and again, on an idle cluster (F3, B3).

Its 32 processes read 1 MiB at a time from 16 servers, with a limit of 1 MiB/s. With --control they read 64
KiB at a time.
"""
from harness.script import IS_CONTROL, exit_with_comparison
from harness.workloads import compute_rate_mib_s, print_rates, run_workload, start_modelled_cluster

DURATION_S = 26
LIMIT_MIB_S = 1
JOBS = [
    {
        "name": "archive",
        "processes": 32,
        "operation": "read",
        "pattern": "segmented",
        "file_size": "512MiB",
        "request_size": "64KiB" if IS_CONTROL else "1MiB",
        "stripe_unit": "1MiB",
    }
]

with start_modelled_cluster(16, bandwidth_mib_s=128, disk_size="256MiB") as cluster:
    cluster.run("job", "set", "archive", "--limit", f"{LIMIT_MIB_S}MiB/s")
    trace = run_workload(cluster, JOBS, DURATION_S, request_timeout_s=DURATION_S + 1)
print_rates(trace, DURATION_S, step_s=2)
rates = [compute_rate_mib_s(trace["archive"], begin_s, begin_s + 10) for begin_s in range(DURATION_S - 9)]
exit_with_comparison(
    f"at least 0.8 of {LIMIT_MIB_S} MiB/s in every window of 10 s",
    f"{min(rates):.2f} to {max(rates):.2f} MiB/s",
    min(rates) < 0.8 * LIMIT_MIB_S,
)
