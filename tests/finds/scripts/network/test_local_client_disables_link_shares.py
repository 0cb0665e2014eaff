"""Readers of weights 9 and 1 fill two links. A third job reads 1.25 MiB/s from the host of storage-0.

In the control, the third job runs on a client host.
"""
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from link_mix import Job, find_worst_window, run_jobs

DURATION_S = 45

enter_private_namespaces()
jobs = [
    Job("heavy", "c0", "read", 64, "256KiB", "weight = 9"),
    Job("light", "c1", "read", 32, "256KiB"),
    Job("third", "c2" if IS_CONTROL else "storage-0", "read", 1, "64KiB", "rate_per_s = 20"),
]
heavy_rate, light_rate = find_worst_window(run_jobs(jobs, 200, DURATION_S), "heavy", "light", DURATION_S)
share = heavy_rate / (heavy_rate + light_rate)
exit_with_comparison(
    "weight 9 gets at least 72% of the two jobs' 46 MiB/s in every 10 s",
    f"{share:.0%}: {heavy_rate:.1f} MiB/s beside {light_rate:.1f} MiB/s",
    share < 0.72,
)
