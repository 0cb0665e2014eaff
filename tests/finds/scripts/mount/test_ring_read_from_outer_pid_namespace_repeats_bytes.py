"""The requests of a reader outside the mount's PID namespace have thread id 0, so its continuations get data.

With --control, the mount is in the reader's PID namespace.
"""
import os
import subprocess
from pathlib import Path

from mount_cluster import FAIRFS, IS_CONTROL, Cluster, exit_with_verdict, wait_until

with Cluster() as cluster:
    program, source = cluster.directory / "ring_random_reads", Path(__file__).with_name("ring_random_reads.c")
    subprocess.run(["gcc", "-O1", "-pthread", "-o", program, source, "-luring"], check=True)
    mount_point = cluster.directory / "a"
    mount_point.mkdir()
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    cluster.mount_processes[mount_point] = subprocess.Popen(
        [*prefix, FAIRFS, "mount", "--foreground", mount_point], env=cluster.environment
    )
    wait_until(lambda: os.path.ismount(mount_point), timeout=30)
    (mount_point / "data").write_bytes(bytes(range(251)))
    exit_code = subprocess.run([program, mount_point / "data", "small-async", "2"], timeout=60).returncode
exit_with_verdict(exit_code == 1)
