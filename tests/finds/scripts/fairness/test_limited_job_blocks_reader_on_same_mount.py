"""A job with a limit blocks the reads of an unlimited job that uses the same files on the same mount (B3, B4,
F1).

The job `archive` (limit 256 KiB/s) runs `cat` on 32 files of 2 MiB. The job `analysis` (weight 100, no limit)
starts 3 s later and reads the same files from idle disks. With --control, `analysis` uses a second mount.
"""
import os
import subprocess
import sys
import time

from harness import IS_CONTROL, MIB, report_result, start_cluster

import fairfs

FILE_COUNT = 32
FILE_SIZE = 2 * MIB
READER_SOURCE = """
import sys, time
for path in sys.argv[1:]:
    start_time = time.monotonic()
    open(path, "rb").read()
    print(time.monotonic() - start_time)
"""

with start_cluster(4, bandwidth_mib_s=128) as cluster:
    cluster.run_command("job", "set", "archive", "--limit", "256KiB/s")
    cluster.run_command("job", "set", "analysis", "--weight", 100)
    names = [f"input/{index:02}" for index in range(FILE_COUNT)]
    with fairfs.Client(cluster.config_path, job="setup") as client:
        client.make_directory("/input")
        for name in names:
            with client.open(f"/{name}", "w") as file:
                file.write_at(0, os.urandom(FILE_SIZE))
    archive_mount = cluster.create_mount("mount0")
    analysis_mount = cluster.create_mount("mount1") if IS_CONTROL else archive_mount
    archive = subprocess.Popen(
        ["cat", *(archive_mount / name for name in names)],
        stdout=subprocess.DEVNULL,
        env=os.environ | {"FAIRFS_JOB": "archive"},
    )
    try:
        time.sleep(3)
        output = subprocess.run(
            [sys.executable, "-c", READER_SOURCE, *(analysis_mount / name for name in names)],
            env=os.environ | {"FAIRFS_JOB": "analysis"},
            stdout=subprocess.PIPE,
            text=True,
            timeout=150,
            check=True,
        ).stdout
    finally:
        archive.kill()
        archive.wait(timeout=30)
latencies_s = list(map(float, output.split()))
report_result(
    "`analysis` reads each file in under 2 s",
    f"slowest file {max(latencies_s):.3f} s, all files {sum(latencies_s):.1f} s",
    max(latencies_s) > 2,
)
