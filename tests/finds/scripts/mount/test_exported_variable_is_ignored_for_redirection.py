"""`export FAIRFS_WRITE_BEHIND=0` must turn write-behind off for the job.

The mount has write-behind. A shell script exports the variable, as docs/mount.md shows, and runs a program
with its output redirected to the mount. All storage servers are paused, so the program's write must wait.
With --control the variable is in the environment with which the shell starts.
"""
import os
import select
import subprocess
import sys

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict, pause_processes

WRITER = "import os; os.write(2, b'r'); os.read(0, 1); os.write(1, b'data'); os.write(2, b'w')"
SCRIPT = 'export FAIRFS_WRITE_BEHIND=0\n"$0" -c "$1" > "$2"\n'

with Cluster() as cluster:
    mount_point = cluster.start_mount("a", "-o", "write_behind=64MiB")
    environment = dict(os.environ, FAIRFS_WRITE_BEHIND="0") if IS_CONTROL else None
    writer = subprocess.Popen(
        ["bash", "-c", SCRIPT, sys.executable, WRITER, mount_point / "output"],
        env=environment,
        stdin=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
    )
    assert writer.stderr.read(1) == b"r"
    with pause_processes(cluster.list_daemon_pids("storage")):
        writer.stdin.write(b"g")
        has_returned = bool(select.select([writer.stderr], [], [], 1)[0])
    assert writer.wait(timeout=30) == 0
    print(f"expected write() to wait while all storage servers are paused; got returned={has_returned}")
exit_with_verdict(has_returned)
