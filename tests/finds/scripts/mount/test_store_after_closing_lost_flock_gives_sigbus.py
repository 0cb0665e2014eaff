"""A process closes the descriptor of its lost flock lock, and its next store to a mapping gives SIGBUS.

The mapping is of a second descriptor. With --control, each process calls LOCK_UN before the close.
"""
import collections
import fcntl
import mmap
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

PROCESS_COUNT = 20


def run_holder(path, ready_descriptor, resume_descriptor):
    path.write_bytes(b"-")
    locker, mapped = (os.open(path, os.O_RDWR) for _ in range(2))
    fcntl.flock(locker, fcntl.LOCK_EX)
    mapping = mmap.mmap(mapped, 1)
    mapping[:] = b"1"
    mapping.flush()
    os.write(ready_descriptor, b"r")
    os.read(resume_descriptor, 1)
    if IS_CONTROL:
        fcntl.flock(locker, fcntl.LOCK_UN)
    os.close(locker)
    mapping[:] = b"A"
    mapping.flush()


with LocalCluster() as cluster:
    mount = cluster.start_mount("a")
    ready, resume = os.pipe(), os.pipe()
    for index in range(PROCESS_COUNT):
        if os.fork() == 0:
            exit_code = 1
            try:
                run_holder(mount / f"f{index}", ready[1], resume[0])
                exit_code = 0
            finally:
                os._exit(exit_code)
        os.read(ready[0], 1)
    with cluster.pause(mount.name):
        time.sleep(24)
    time.sleep(3)
    exit_codes = collections.Counter()
    for _ in range(PROCESS_COUNT):
        os.write(resume[1], b"r")
        exit_codes[os.waitstatus_to_exitcode(os.wait()[1])] += 1
print(f"expected only exit code 0, got {dict(exit_codes)} (-7 is SIGBUS)")
exit_with_verdict(set(exit_codes) != {0})
