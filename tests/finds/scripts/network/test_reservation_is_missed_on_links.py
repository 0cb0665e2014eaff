"""A backlogged reader of weight 1 reserves 25 of 47 MiB/s, beside a backlogged reader of weight 100.

The servers' links are the limit. In the control, modelled disks of the same rate are the limit instead.
"""
import time

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from link_mix import Job, compute_rate_mib_s, run_jobs

DURATION_S, RESERVATION_MIB_S = 26, 25
DISK_MODEL = "{ bandwidth_mib_s = 24, seek_ms = 0.1, flush_ms = 0.1 }"


def set_reservation(cluster, start_time):
    time.sleep(max(0, start_time + 1 - time.time()))
    cluster.run("job", "set", "reserved", "--reservation", f"{RESERVATION_MIB_S}MiB/s")


enter_private_namespaces()
jobs = [
    Job("heavy", "c0", "read", 64, "256KiB", "weight = 100", file_size="256MiB"),
    Job("reserved", "c1", "read", 32, "256KiB", file_size="256MiB"),
]
link_mbit_s, disk_model = (0, DISK_MODEL) if IS_CONTROL else (200, "")
trace = run_jobs(jobs, link_mbit_s, DURATION_S, run=set_reservation, disk_model=disk_model)
rate = compute_rate_mib_s(trace, "reserved", 6, DURATION_S)
exit_with_comparison(f"{RESERVATION_MIB_S} MiB/s", f"{rate:.1f} MiB/s", rate < 0.8 * RESERVATION_MIB_S)
