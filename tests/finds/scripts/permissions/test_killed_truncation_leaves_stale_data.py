"""If a process is killed during a truncation that takes effect, its mount keeps the old data and size.

The storage servers are paused for 0.3 s to widen the race. With --no-pause there is no fault, and SIGTERM
follows the call by 0 to 5 ms. With --control the servers are paused, but the process is not killed.
"""
import os
import random
import signal
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import UserProcess

OLD_SIZE, NEW_SIZE = 100_000, 10
HAS_PAUSE = "--no-pause" not in sys.argv


def signal_storage_servers(cluster, signal_number):
    for path in (cluster.directory / "run").glob("storage-*.pid") if HAS_PAUSE else ():
        os.kill(int(path.read_text().split()[0]), signal_number)


def interrupt_truncation(cluster, path_or_descriptor):
    signal_storage_servers(cluster, signal.SIGSTOP)
    try:
        user_process = UserProcess(0, os.truncate, path_or_descriptor, NEW_SIZE)
        time.sleep(0.15 if HAS_PAUSE else random.uniform(0, 0.005))
        if not IS_CONTROL:
            os.kill(user_process.pid, signal.SIGTERM)
        time.sleep(0.15)
    finally:
        signal_storage_servers(cluster, signal.SIGCONT)
    user_process.wait_for_outcome()
    time.sleep(5 if HAS_PAUSE else 0.3)


def check_closed_file(cluster, path, other_path):
    """No process has the file open during truncate(2)."""
    other_path.write_bytes(b"x" * OLD_SIZE)
    path.read_bytes()
    interrupt_truncation(cluster, path)
    actual, expected = len(path.read_bytes()), other_path.stat().st_size
    print(f"truncate: bytes read by a new open: expected {expected}, got {actual}")
    return actual != expected


def check_open_file(cluster, path, other_path):
    """A child calls ftruncate(2) on a descriptor that its parent then uses."""
    other_path.write_bytes(b"x" * OLD_SIZE)
    with open(path, "r+b", buffering=0) as file:
        interrupt_truncation(cluster, file.fileno())
        actual = path.stat().st_size, file.seek(0, os.SEEK_END)
        expected = (other_path.stat().st_size,) * 2
    print(f"ftruncate: st_size and SEEK_END: expected {expected}, got {actual}")
    return actual != expected


with SharedCluster(options=() if HAS_PAUSE else ("--disk-model",)) as cluster:
    mount_point, other_mount_point = cluster.mount("first"), cluster.mount("second")
    failures = [
        check(
            cluster, mount_point / f"{check.__name__}{index}", other_mount_point / f"{check.__name__}{index}"
        )
        for index in range(1 if HAS_PAUSE else 20)
        for check in (check_closed_file, check_open_file)
    ]
print(f"{sum(failures)} of {len(failures)} checks failed")
sys.exit(report_verdict(any(failures)))
