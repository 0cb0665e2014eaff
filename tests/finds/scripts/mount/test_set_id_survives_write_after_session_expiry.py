"""A user's write through root's descriptor keeps a set-uid bit that was set after the session's expiry.

With --during-pause the write starts after the chmod, but before the mount continues.
With --first-write the user has not written before the expiry.
With --control the write starts 3 s after the mount has continued.
"""
import fcntl
import os
import subprocess
import sys
import time
from subprocess import PIPE

from harness.local_cluster import LocalCluster
from harness.processes import pause_processes
from harness.script import IS_CONTROL, exit_with_comparison

WRITER = """import os, sys
descriptor = os.open("f", os.O_WRONLY)
os.setuid(61000)
if "--first-write" not in sys.argv: os.pwrite(descriptor, b"one", 0)
print(flush=True)
sys.stdin.read()
os.pwrite(descriptor, b"bad", 0)
os.close(descriptor)"""
LOCKER = """import fcntl, os, sys
os.setuid(61001)
fcntl.flock(os.open("lock", os.O_RDONLY), fcntl.LOCK_EX)
print(flush=True)
sys.stdin.read()"""

with LocalCluster() as cluster:
    first, second = cluster.start_mount("a"), cluster.start_mount("b")
    (second / "f").write_bytes(b"old")
    (second / "lock").touch()
    (second / "lock").chmod(0o644)
    writer, locker = (
        subprocess.Popen([sys.executable, "-c", source, *sys.argv[1:]], cwd=first, stdin=PIPE, stdout=PIPE)
        for source in (WRITER, LOCKER)
    )
    assert writer.stdout.readline() == locker.stdout.readline() == b"\n"
    with pause_processes(cluster.get_pid("a")), open(second / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Waits until the session has expired.
        time.sleep(1)
        (second / "f").write_bytes(b"new")
        os.chmod(second / "f", 0o4755)
        assert (second / "f").stat().st_mode == 0o104755
        if "--during-pause" in sys.argv:
            writer.stdin.close()
            time.sleep(0.5)
    time.sleep(3 * IS_CONTROL)
    writer.stdin.close()
    writer.wait(30)
    locker.communicate(timeout=30)
    actual = ((second / "f").read_bytes(), oct((second / "f").stat().st_mode), writer.returncode)
exit_with_comparison("b'bad' only without the set-uid bit", actual, actual[:2] == (b"bad", "0o104755"))
