"""Without a metadata leader, a user's first overwrite through a descriptor that root has opened waits.

With --control the user opens the file. With --remount the mount restarts after the open.
With --late-mode another node sets the set-uid bit after the open, so the write must wait.
"""
import select
import subprocess
import sys
from subprocess import PIPE

from harness.local_cluster import LocalCluster
from harness.processes import pause_processes
from harness.script import IS_CONTROL, exit_with_comparison

IS_MODE_LATE = "--late-mode" in sys.argv
TIMEOUT_S = 6
SOURCE = """import os, sys
if sys.argv[1] == "True": os.setuid(61000)
descriptor = os.open("f", os.O_RDWR)
os.setuid(61000)
os.pread(descriptor, 10, 0)
print("ready", flush=True)
sys.stdin.readline()
print(os.pwrite(descriptor, b"new", 0), flush=True)"""

with LocalCluster() as cluster:
    root = cluster.start_mount("a")
    (root / "f").write_bytes(b"o" * 65536)
    (root / "f").chmod(0o666)
    with subprocess.Popen([sys.executable, "-c", SOURCE, str(IS_CONTROL)], cwd=root, stdin=PIPE, stdout=PIPE,
                          bufsize=0) as writer:
        assert writer.stdout.readline() == b"ready\n"
        if "--remount" in sys.argv:
            cluster.run("remount", root)
        if IS_MODE_LATE:
            (cluster.start_mount("b") / "f").chmod(0o4777)
        with pause_processes(*cluster.list_daemon_pids("metadata")):
            writer.stdin.write(b"\n")
            has_returned = bool(select.select([writer.stdout], [], [], TIMEOUT_S)[0])
        assert writer.communicate(timeout=60)[0] == b"3\n"
    actual = {"has_returned": has_returned, "mode": oct((root / "f").stat().st_mode & 0o7777)}
expected = {"has_returned": not IS_MODE_LATE, "mode": "0o777" if IS_MODE_LATE else "0o666"}
exit_with_comparison(expected, actual, actual != expected)
