"""The requests of a reader outside the mount's PID namespace have thread id 0, so its continuations get data.

With --control, the mount is in the reader's PID namespace.
"""
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    program, source = cluster.directory / "ring_random_reads", Path(__file__).with_name("ring_random_reads.c")
    subprocess.run(["gcc", "-O1", "-pthread", "-o", program, source, "-luring"], check=True)
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    mount_point = cluster.start_mount("a", prefix=prefix, is_warm=False)
    (mount_point / "data").write_bytes(bytes(range(251)))
    exit_code = subprocess.run([program, mount_point / "data", "small-async", "2"], timeout=60).returncode
exit_with_verdict(exit_code == 1)
