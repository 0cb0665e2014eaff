"""An account that splits its work into many jobs takes the share of another account (F4, B3).

The accounts `first` and `second` have weight 1. `first` has 200 writing processes, each a job of its own, as
in a Slurm job array. With --control the same 200 processes are one job.
"""
from harness import IS_CONTROL, compute_rate_mib_s, print_rates, report_result, start_cluster

PROCESS_COUNT = 200
DURATION_S = 30
job_count = 1 if IS_CONTROL else PROCESS_COUNT
jobs = [
    {
        "name": "member",
        "count": job_count,
        "processes": PROCESS_COUNT // job_count,
        "files": "per_process",
        "operation": "write",
        "pattern": "segmented",
        "request_size": "1MiB",
        "file_size": "4MiB",
    },
    {
        "name": "victim",
        "processes": 64,
        "operation": "write",
        "pattern": "interleaved",
        "request_size": "256KiB",
        "file_size": "128MiB",
    },
]

with start_cluster(4, bandwidth_mib_s=32, disk_size="1536MiB") as cluster:
    for account in ("first", "second"):
        cluster.run_command("account", "set", account, "--weight", 1)
    for index in range(job_count):
        cluster.run_command("job", "set", f"member-{index}", "--account", "first")
    cluster.run_command("job", "set", "victim", "--account", "second")
    trace = cluster.run_workload(jobs, DURATION_S)
trace["members"] = [request for index in range(job_count) for request in trace.pop(f"member-{index}")]
print_rates(trace, DURATION_S)
victim_rate, member_rate = (compute_rate_mib_s(trace[name], 10, DURATION_S) for name in ("victim", "members"))
share = victim_rate / ((victim_rate + member_rate) / 2)
report_result("account `second` gets at least 0.8 of half of the bandwidth", f"{share:.2f}", share < 0.8)
