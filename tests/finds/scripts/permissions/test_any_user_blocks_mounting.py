"""An ordinary user's shared flock on /proc/sys/fs/fuse/max_pages_limit blocks root's `fairfs mount`.

The test has its own instance of procfs, so the lock does not affect other mounts of the machine.
With --control the user opens the file but takes no lock.
"""
import fcntl
import os
import signal
import subprocess
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, UserProcess, enter_mount_namespace

LIMIT_PATH = "/proc/sys/fs/fuse/max_pages_limit"
TIMEOUT_S = 20


def hold_lock(ready_descriptor):
    with open(LIMIT_PATH) as file:
        if not IS_CONTROL:
            fcntl.flock(file, fcntl.LOCK_SH)
        os.write(ready_descriptor, b".")
        time.sleep(2 * TIMEOUT_S)


enter_mount_namespace()
shared_device = os.stat(LIMIT_PATH).st_dev
subprocess.run(["mount", "-t", "proc", "proc", "/proc"], check=True)
assert os.stat(LIMIT_PATH).st_dev != shared_device
with SharedCluster() as cluster:
    read_descriptor, write_descriptor = os.pipe()
    holder_process = UserProcess(ALICE_UID, hold_lock, write_descriptor)
    os.read(read_descriptor, 1)
    mount_point = cluster.directory / "mount"
    mount_point.mkdir()
    cluster.mount_points.append(mount_point)
    command = subprocess.Popen([cluster.program, "mount", mount_point])
    try:
        actual = command.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired:
        actual = None
    os.kill(holder_process.pid, signal.SIGKILL)
    holder_process.wait_for_outcome()
    print(f"exit status within {TIMEOUT_S} s: expected 0, got {actual}; after the unlock: {command.wait(30)}")
sys.exit(report_verdict(actual is None))
