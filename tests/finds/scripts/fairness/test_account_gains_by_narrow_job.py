"""An account gets several times its weight if one of its jobs runs on uncontended disks (F4, B3).

The accounts `first` and `second` have weight 1. On servers 0 and 1, ten jobs of `first` compete with the only
job of `second`. An eleventh job of `first` writes to servers 2 and 3. With --control that job does not run.
"""
from harness import IS_CONTROL, compute_rate_mib_s, print_rates, report_result, start_cluster

MEMBER_COUNT = 10
DURATION_S = 15
WRITER = {"operation": "write", "pattern": "interleaved", "request_size": "256KiB"}
jobs = [
    WRITER
    | {"name": "member", "count": MEMBER_COUNT, "processes": 4, "file_size": "8MiB", "servers": [0, 1]},
    WRITER | {"name": "victim", "processes": 32, "file_size": "64MiB", "servers": [0, 1]},
]
if not IS_CONTROL:
    jobs.append(WRITER | {"name": "elsewhere", "processes": 32, "file_size": "64MiB", "servers": [2, 3]})

with start_cluster(4, bandwidth_mib_s=32, disk_size="1GiB") as cluster:
    for account in ("first", "second"):
        cluster.run_command("account", "set", account, "--weight", 1)
    for job in ["elsewhere"] + [f"member-{index}" for index in range(MEMBER_COUNT)]:
        cluster.run_command("job", "set", job, "--account", "first")
    cluster.run_command("job", "set", "victim", "--account", "second")
    trace = cluster.run_workload(jobs, DURATION_S)
trace["members"] = [request for index in range(MEMBER_COUNT) for request in trace.pop(f"member-{index}")]
print_rates(trace, DURATION_S)
victim_rate, member_rate = (compute_rate_mib_s(trace[name], 5, DURATION_S) for name in ("victim", "members"))
share = victim_rate / ((victim_rate + member_rate) / 2)
report_result("account `second` gets at least 0.8 of half of servers 0 and 1", f"{share:.2f}", share < 0.8)
