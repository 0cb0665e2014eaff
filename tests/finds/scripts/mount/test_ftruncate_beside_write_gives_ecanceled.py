"""ftruncate to the present size gives ECANCELED outside the mount's PID namespace, beside writes of the file.

With --failing the writes fail with EFBIG. With --control, the mount is in the threads' PID namespace.
"""
import collections
import contextlib
import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

errors, stop_event = collections.Counter(), threading.Event()


def write_until_stopped(descriptor):
    while not stop_event.is_set():
        with contextlib.suppress(OSError):
            os.pwrite(descriptor, b"x", 1 << 61 if "--failing" in sys.argv else 99)


with LocalCluster() as cluster:
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    mount_point = cluster.start_mount("a", prefix=prefix, is_warm=False)
    with open(mount_point / "f", "wb", 0) as file, ThreadPoolExecutor(1) as executor:
        executor.submit(write_until_stopped, file.fileno())
        for _ in range(1000 if "--failing" in sys.argv else 40):
            try:
                os.ftruncate(file.fileno(), 100)
            except OSError as error:
                errors[error.strerror] += 1
        stop_event.set()
print(f"expected no errors, got {dict(errors)}")
exit_with_verdict(bool(errors))
