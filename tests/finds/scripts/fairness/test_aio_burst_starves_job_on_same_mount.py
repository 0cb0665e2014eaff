"""One job's burst of asynchronous reads takes the share of the other jobs on the same mount (B3, B9, F1).

With fio, the job `flood` (weight 1) has 32 threads with 64 AIO reads each, and the job `analysis` (weight 4)
has 2 threads with 64 each. Both read 64 KiB at random offsets of their own file. With --control, `analysis`
uses a second mount.
"""
import json
import os
import subprocess

from harness.script import IS_CONTROL, MIB, exit_with_comparison
from harness.workloads import start_modelled_cluster

import fairfs

FILE_SIZE = 512 * MIB
WEIGHTS = {"flood": 1, "analysis": 4}
THREAD_COUNTS = {"flood": 32, "analysis": 2}


def start_fio(job, mount_point):
    return subprocess.Popen(
        [
            "fio",
            f"--name={job}",
            f"--filename={mount_point}/{job}",
            "--readonly",
            "--rw=randread",
            "--bs=64k",
            "--direct=1",
            "--ioengine=libaio",
            "--iodepth=64",
            f"--numjobs={THREAD_COUNTS[job]}",
            "--thread",
            "--norandommap",
            "--time_based",
            "--ramp_time=4",
            "--runtime=10",
            "--group_reporting",
            "--output-format=json",
        ],
        env=os.environ | {"FAIRFS_JOB": job},
        stdout=subprocess.PIPE,
        text=True,
    )


with start_modelled_cluster(4, bandwidth_mib_s=128) as cluster:
    with fairfs.Client(cluster.config_path, job="setup") as client:
        for job, weight in WEIGHTS.items():
            cluster.run("job", "set", job, "--weight", weight)
            with client.open(f"/{job}", "w") as file:
                for offset in range(0, FILE_SIZE, 32 * MIB):
                    file.write_at(offset, os.urandom(32 * MIB))
    flood_mount = cluster.mount("mount0")
    mount_points = {
        "flood": flood_mount,
        "analysis": cluster.mount("mount1") if IS_CONTROL else flood_mount,
    }
    processes = {job: start_fio(job, mount_points[job]) for job in WEIGHTS}
    try:
        rates = {
            job: json.loads(process.communicate(timeout=120)[0])["jobs"][0]["read"]["bw_bytes"] / MIB
            for job, process in processes.items()
        }
    finally:
        for process in processes.values():
            process.kill()
share = rates["analysis"] / sum(rates.values()) / (WEIGHTS["analysis"] / sum(WEIGHTS.values()))
exit_with_comparison(
    "`analysis` gets at least 0.8 of its weighted share",
    f"{share:.2f} (analysis {rates['analysis']:.1f} MiB/s, flood {rates['flood']:.1f} MiB/s)",
    share < 0.8,
)
