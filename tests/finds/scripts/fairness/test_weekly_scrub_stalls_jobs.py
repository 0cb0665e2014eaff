"""The background scrub (weight 0.1) stalls a checkpoint and small reads, from 5 minutes after a server's
start (B3, B4, B10).

The disks have the 24 MiB/s of tools/scaling/scaled_workload.py, or $BANDWIDTH_MIB_S. The jobs run from 285 s
to 325 s after the cluster's start. With --control they run at once, and end before the first scrub. The test
takes 6 minutes.
"""
import os
import time

from harness.script import IS_CONTROL, MIB, exit_with_comparison
from harness.workloads import (
    compute_latency_s,
    compute_rate_mib_s,
    print_rates,
    run_workload,
    start_modelled_cluster,
)
from maintenance_scenario import JOBS, write_stored_files

DURATION_S = 40
START_DELAY_S = 0 if IS_CONTROL else 285

cluster_start_time = time.monotonic()
with start_modelled_cluster(
    8, bandwidth_mib_s=int(os.environ.get("BANDWIDTH_MIB_S", 24)), disk_size="640MiB"
) as cluster:
    write_stored_files(cluster, file_count=6, file_size=128 * MIB)
    time.sleep(max(0, cluster_start_time + START_DELAY_S - time.monotonic()))
    print(f"the workload starts {time.monotonic() - cluster_start_time:.0f} s after the cluster")
    trace = run_workload(cluster, JOBS, DURATION_S)
    print(cluster.run("status").stdout)
print_rates(trace, DURATION_S, step_s=2)
rates = [
    compute_rate_mib_s(trace["checkpoint"], begin_s, begin_s + 2) for begin_s in range(2, DURATION_S - 1)
]
read_latency_s, write_latency_s = compute_latency_s(trace["analysis"]), compute_latency_s(trace["checkpoint"])
exit_with_comparison(
    "the checkpoint keeps over half of its rate, no write takes over 2 s, and no 4 KiB read over 0.25 s",
    (
        f"{min(rates):.0f} to {max(rates):.0f} MiB/s, slowest write {write_latency_s:.2f} s, "
        f"slowest read {read_latency_s:.3f} s"
    ),
    min(rates) < max(rates) / 2 or write_latency_s > 2 or read_latency_s > 0.25,
)
