"""A full disk queue defers the 4 KiB reads of a nearly idle job for seconds (B10, B4, F13).

The only job has weight 1,000 and makes 50 random reads a second. The copies of `fairfs disk drain` (weight 2)
fill the queue. With --control no disk is drained.
"""
import subprocess
import threading

from harness.build import PROGRAM
from harness.script import IS_CONTROL, exit_with_comparison
from harness.workloads import compute_latency_s, print_rates, run_workload, start_modelled_cluster
from maintenance_scenario import write_stored_files

DURATION_S = 10
JOBS = [
    {
        "name": "analysis",
        "weight": 1000,
        "processes": 64,
        "operation": "read",
        "pattern": "random",
        "request_size": "4KiB",
        "file_size": "256MiB",
        "rate_per_s": 50,
    }
]

processes = []
with start_modelled_cluster(8, bandwidth_mib_s=128, disk_size="1GiB") as cluster:
    write_stored_files(cluster)
    if not IS_CONTROL:
        threading.Timer(
            3,
            lambda: processes.append(
                subprocess.Popen(
                    [PROGRAM, "disk", "drain", "0"], env=cluster.environment, stdout=subprocess.DEVNULL
                )
            ),
        ).start()
    try:
        trace = run_workload(cluster, JOBS, DURATION_S)
    finally:
        for process in processes:
            process.kill()
            process.wait()
print_rates(trace, DURATION_S, step_s=2)
latency_s = compute_latency_s(trace["analysis"])
exit_with_comparison(
    "every read takes milliseconds (under 0.25 s)", f"slowest read {latency_s:.3f} s", latency_s > 0.25
)
