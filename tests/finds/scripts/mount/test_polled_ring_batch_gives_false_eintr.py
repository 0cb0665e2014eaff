"""With SQPOLL and O_NONBLOCK, a full read that follows a short one in a batch gives EINTR.

--control leaves out O_NONBLOCK.
"""
import os
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

IORING_SETUP_SQPOLL = 2

with LocalCluster() as cluster:
    path, program = cluster.start_mount("a") / "data", cluster.directory / "ring_batch"
    subprocess.run(["cc", "-o", program, Path(__file__).with_name("ring_batch.c")], check=True)
    path.write_bytes(b"x" * MIB)
    arguments = [IORING_SETUP_SQPOLL, 0 if IS_CONTROL else os.O_NONBLOCK, 0, 4, 4096]
    result = subprocess.run([program, path, *map(str, arguments)], timeout=30)
print(f"\nexpected exit code 0, got {result.returncode}")
exit_with_verdict(result.returncode != 0)
