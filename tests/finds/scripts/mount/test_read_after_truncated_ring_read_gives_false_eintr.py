"""A file is emptied between a short io_uring read and its continuation. The thread's next pread gives EINTR.

With --control, the read is complete before the truncation.
"""
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    program, source = cluster.directory / "ring_short_read", Path(__file__).with_name("ring_short_read.c")
    subprocess.run(["gcc", "-O1", "-o", program, source, "-luring"], check=True)
    path = cluster.start_mount("a") / "data"
    path.write_bytes(b"x" * 100)
    mode = "truncate" if IS_CONTROL else "truncate-defer"
    exit_code = subprocess.run([program, path, mode], timeout=60).returncode
exit_with_verdict(exit_code == 1)
