"""Without a metadata leader, one process's close of a locked file blocks other processes' overwrites.

The writer has no lock. The other process has lost a shared flock lock in an earlier session expiry, and
closes its descriptor during the outage. With --control, it keeps the descriptor open.
"""
import os
import subprocess
import sys
import threading
import time

from harness.local_cluster import LocalCluster
from harness.processes import pause_processes
from harness.script import IS_CONTROL, MIB, exit_with_verdict

OUTAGE_S = 12
MAX_WAIT_S = 5
HOLDER_PROGRAM = """
import fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDONLY)
fcntl.flock(descriptor, fcntl.LOCK_SH)
print(flush=True)
sys.stdin.read()
os.close(descriptor)
"""


def overwrite_until(descriptor, deadline, durations):
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        os.pwrite(descriptor, b"y" * 4096, 0)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.1)


with LocalCluster() as cluster:
    mount = cluster.start_mount("a")
    path = mount / "data"
    path.write_bytes(b"x" * MIB)
    holder = subprocess.Popen(
        [sys.executable, "-c", HOLDER_PROGRAM, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    holder.stdout.readline()
    with cluster.pause(mount.name):
        time.sleep(24)
    time.sleep(3)
    writer = os.open(path, os.O_WRONLY)
    os.pwrite(writer, b"y" * 4096, 0)
    durations = []
    with pause_processes(*cluster.list_daemon_pids("metadata")):
        deadline = time.monotonic() + OUTAGE_S
        thread = threading.Thread(target=overwrite_until, args=(writer, deadline, durations))
        thread.start()
        time.sleep(1)
        if not IS_CONTROL:
            holder.stdin.close()
        time.sleep(OUTAGE_S - 1)
    thread.join(60)
    holder.stdin.close()
    holder.wait(60)
print(f"expected no pwrite over {MAX_WAIT_S} s, got {len(durations)} calls of up to {max(durations):.2f} s")
exit_with_verdict(max(durations) > MAX_WAIT_S)
