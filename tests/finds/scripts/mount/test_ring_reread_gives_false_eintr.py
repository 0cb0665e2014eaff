"""After an io_uring reader has reached the end of a file with many writers, its next pass gives EINTR.

The reader has one read of 1 MiB in flight, and reads until a count of 0. No read returns a partial block.
With --control, the file has one descriptor for writing, so the kernel has the exact size.
"""
import os
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

with LocalCluster() as cluster:
    program, source = cluster.directory / "ring_short_read", Path(__file__).with_name("ring_short_read.c")
    subprocess.run(["gcc", "-O1", "-o", program, source, "-luring"], check=True)
    path = cluster.start_mount("a") / "data"
    writers = [os.open(path, os.O_WRONLY | os.O_CREAT) for _ in range(1 if IS_CONTROL else 40)]
    os.pwrite(writers[0], bytes(4 * MIB), 0)
    exit_code = subprocess.run([program, path, "passes"], timeout=60).returncode
exit_with_verdict(exit_code != 0)
