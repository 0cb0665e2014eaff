"""Setting a limit on a running job stops it completely for tens of seconds (F3, F7, B4).

A writer runs at about 240 MiB/s, and gets a limit of 4 MiB/s after 4 s. With --control it has that limit from
the start.
"""
import threading

from harness import IS_CONTROL, compute_rate_mib_s, print_rates, report_result, start_cluster

DURATION_S = 24
LIMIT_MIB_S = 4
jobs = [
    {
        "name": "archive",
        "processes": 512,
        "operation": "write",
        "pattern": "interleaved",
        "request_size": "256KiB",
        "file_size": "256MiB",
    }
]

with start_cluster(4, bandwidth_mib_s=128, disk_size="1GiB") as cluster:
    limit_arguments = ("job", "set", "archive", "--limit", f"{LIMIT_MIB_S}MiB/s")
    if IS_CONTROL:
        cluster.run_command(*limit_arguments)
    else:
        threading.Timer(4, cluster.run_command, limit_arguments).start()
    trace = cluster.run_workload(jobs, DURATION_S, request_timeout_s=DURATION_S + 2)
print_rates(trace, DURATION_S, step_s=2)
rate = min(compute_rate_mib_s(trace["archive"], begin_s, begin_s + 10) for begin_s in range(DURATION_S - 9))
report_result(
    f"at least 0.8 of {LIMIT_MIB_S} MiB/s in every window of 10 s",
    f"{rate:.2f} MiB/s in the worst window",
    rate < 0.8 * LIMIT_MIB_S,
)
