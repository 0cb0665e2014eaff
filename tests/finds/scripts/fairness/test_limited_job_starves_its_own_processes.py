"""Some reads of a job at its limit wait for over 10 s while its later reads are served (F5, B4).

Each of 32 processes reads its part of a file on 16 servers, 64 KiB at a time. The job has 1 s of its limit in
flight. With --control the job has no limit.
"""
from collections import Counter

from harness import IS_CONTROL, compute_latency_s, print_rates, report_result, start_cluster

DURATION_S = 15
PROCESS_COUNT = 32
JOB = {
    "name": "archive",
    "processes": PROCESS_COUNT,
    "operation": "read",
    "pattern": "segmented",
    "request_size": "64KiB",
    "file_size": "512MiB",
    "stripe_unit": "1MiB",
}

with start_cluster(16, bandwidth_mib_s=128, disk_size="256MiB") as cluster:
    cluster.run_command("job", "set", "archive", "--limit", 0 if IS_CONTROL else "2MiB/s")
    trace = cluster.run_workload([JOB], DURATION_S)
print_rates(trace, DURATION_S, step_s=3)
request_counts = Counter(request.process for request in trace["archive"])
print("reads of each process:", *(request_counts[process] for process in range(PROCESS_COUNT)))
latency_s = compute_latency_s(trace["archive"])
report_result(
    "no read takes over 4 s, which is four times the mean wait",
    f"slowest read {latency_s:.1f} s",
    latency_s > 4,
)
