"""A checkpoint and a job of small reads run on eight reference disks while an administrator starts
maintenance.
"""
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.build import PROGRAM
from harness.script import IS_CONTROL, KIB, MIB, exit_with_comparison
from harness.workloads import (
    compute_latency_s,
    compute_rate_mib_s,
    print_rates,
    run_workload,
    start_modelled_cluster,
)

import fairfs

DURATION_S = 18
COMMAND_DELAY_S = 5
JOBS = [
    {
        "name": "checkpoint",
        "weight": 8,
        "processes": 256,
        "operation": "write",
        "pattern": "interleaved",
        "request_size": "64KiB",
        "file_size": "128MiB",
    },
    {
        "name": "analysis",
        "weight": 1,
        "processes": 16,
        "operation": "read",
        "pattern": "random",
        "request_size": "4KiB",
        "file_size": "128MiB",
        "rate_per_s": 20,
    },
]


def write_stored_files(cluster, file_count=96, file_size=16 * MIB):
    """Write `file_count` files of `file_size` bytes, 32 at a time, in sequential requests of 64 KiB."""
    data = os.urandom(file_size)
    with fairfs.Client(cluster.config_path, job="setup") as client:

        def write_file(index):
            with client.open(f"/stored-{index}", "w") as file:
                for offset in range(0, file_size, 64 * KIB):
                    file.write_at(offset, data[offset : offset + 64 * KIB])

        with ThreadPoolExecutor(32) as executor:
            list(executor.map(write_file, range(file_count)))


def check_command_beside_jobs(*arguments):
    """Start `fairfs ARGUMENTS` during JOBS (unless IS_CONTROL), and report whether it starves them."""
    processes = []
    with start_modelled_cluster(8, bandwidth_mib_s=128, disk_size="1GiB") as cluster:
        write_stored_files(cluster)

        def start_command():
            processes.append(
                subprocess.Popen(
                    [PROGRAM, *arguments],
                    env=cluster.environment,
                    stdout=subprocess.DEVNULL,
                    stderr=subprocess.DEVNULL,
                )
            )

        if not IS_CONTROL:
            threading.Timer(COMMAND_DELAY_S, start_command).start()
        threading.Timer(COMMAND_DELAY_S + 4, lambda: print(cluster.run("top").stdout)).start()
        try:
            trace = run_workload(cluster, JOBS, DURATION_S)
        finally:
            for process in processes:
                process.kill()
                process.wait()
    print_rates(trace, DURATION_S, step_s=2)
    baseline_rate = compute_rate_mib_s(trace["checkpoint"], 0, 2)
    fraction = (
        min(
            compute_rate_mib_s(trace["checkpoint"], begin_s, begin_s + 10)
            for begin_s in range(DURATION_S - 9)
        )
        / baseline_rate
    )
    latency_s = compute_latency_s(trace["analysis"])
    exit_with_comparison(
        "the checkpoint keeps over half of its rate in every 10 s, and no 4 KiB read takes over 2 s",
        (
            f"checkpoint {fraction:.0%} of {baseline_rate:.0f} MiB/s, slowest write "
            f"{compute_latency_s(trace['checkpoint']):.1f} s, slowest read {latency_s:.3f} s"
        ),
        fraction < 0.5 or latency_s > 2,
    )
