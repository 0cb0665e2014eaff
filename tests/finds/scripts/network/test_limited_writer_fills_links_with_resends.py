"""A writer of weight 9 is limited to 4 MiB/s and has 48 writes of 256 KiB in flight. Another has no limit.

The links carry 23 MiB/s of writes. In the control, the first job paces itself to 4 MiB/s and has no limit.
"""
import time

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison
from link_mix import Job, compute_rate_mib_s, run_jobs

DURATION_S = 20


def set_limit(cluster, start_time):
    time.sleep(max(0, start_time + 1 - time.time()))
    if not IS_CONTROL:
        cluster.run("job", "set", "limited", "--limit", "4MiB/s")
    time.sleep(max(0, start_time + DURATION_S - 10 - time.time()))
    sent_bytes = cluster.get_sent_bytes("c0")
    time.sleep(10)
    print(f"the first job's host sends {(cluster.get_sent_bytes('c0') - sent_bytes) / 10 / MIB:.1f} MiB/s")


enter_private_namespaces()
jobs = [
    Job("limited", "c0", "write", 48, "256KiB", "weight = 9\n" + ("rate_per_s = 16" if IS_CONTROL else "")),
    Job("other", "c1", "write", 32, "256KiB"),
]
trace = run_jobs(jobs, 200, DURATION_S, run=set_limit)
limited_rate, other_rate = (compute_rate_mib_s(trace, job.name, DURATION_S - 10, DURATION_S) for job in jobs)
exit_with_comparison(
    "the other job gets the remaining 19 MiB/s",
    f"{other_rate:.1f} MiB/s, beside {limited_rate:.1f} MiB/s for the limited job",
    other_rate < 11,
)
