"""The background mount keeps its caller's `flock` for good, and hangs if stdout and stderr are closed.

With --control, `flock --close` passes no descriptor, and the streams are /dev/null.
"""
import contextlib
import os
import signal
import subprocess
from pathlib import Path

from harness.build import PROGRAM
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster, contextlib.ExitStack() as cleanup:
    first, second, lock = (cluster.directory / name for name in ("first", "second", "lock"))
    for mount_point in (first, second):
        mount_point.mkdir()
        cleanup.callback(cluster.run, "umount", "--force", mount_point, check=False)
    subprocess.run(["flock", *["--close"] * IS_CONTROL, lock, PROGRAM, "mount", first],
                   env=cluster.environment, check=True, timeout=60)
    lock_status = subprocess.run(["flock", "--timeout", "5", lock, "true"]).returncode
    print(f"the next flock: expected status 0, got {lock_status}")
    redirection = ">/dev/null 2>&1" if IS_CONTROL else ">&- 2>&-"
    process = subprocess.Popen(["sh", "-c", f'exec "$0" mount "$1" {redirection}', PROGRAM, second],
                               env=cluster.environment)
    try:
        mount_status = process.wait(20)
    except subprocess.TimeoutExpired:
        mount_status = "no exit in 20 s"
        for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
            os.kill(int(pid), signal.SIGKILL)
        process.kill()
        process.wait()
    print(f"mount {redirection}: expected status 0, got {mount_status}")
exit_with_verdict(lock_status != 0 or mount_status != 0)
