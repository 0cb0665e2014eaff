"""Two holders of LOCK_SH that both convert to LOCK_EX must get it in turn, as flock(2) specifies.

The same two processes first run on the local file system. There is no fault. With --control each process
calls LOCK_UN before LOCK_EX.
"""
import subprocess
import sys
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

CONVERTER = f"""
import fcntl, sys, time
file = open(sys.argv[1])
fcntl.flock(file, fcntl.LOCK_SH)
time.sleep(1)
if {IS_CONTROL}:
    fcntl.flock(file, fcntl.LOCK_UN)
fcntl.flock(file, fcntl.LOCK_EX)
"""
TIMEOUT = 25


def count_blocked_processes(paths):
    paths[0].touch()
    processes = [subprocess.Popen([sys.executable, "-c", CONVERTER, path]) for path in paths]
    end_time = time.monotonic() + TIMEOUT
    while time.monotonic() < end_time and any(process.poll() is None for process in processes):
        time.sleep(0.1)
    blocked_count = sum(process.poll() is None for process in processes)
    for process in processes:
        process.kill()
        process.wait()
    return blocked_count


with Cluster() as cluster:
    local_count = count_blocked_processes([cluster.directory / "lock"] * 2)
    blocked_count = count_blocked_processes([cluster.start_mount(name) / "lock" for name in "ab"])
    print(
        f"expected 0 blocked processes (local file system: {local_count}), got {blocked_count} after"
        f" {TIMEOUT} s"
    )
exit_with_verdict(blocked_count != 0)
