"""A library lock is never released if fairfs_close times out during a short metadata outage.

fairfs.h says that fairfs_close "releases its locks and `file` itself, also on an error". The holder closes
with a timeout of 200 ms while the metadata leader fails over, and goes on working with another open file.
--control closes without a failover.
"""
import ctypes
import os
import signal
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, wait_until

OPEN_FLAGS = 1 | 2 | 4  # FAIRFS_OPEN_READ, _WRITE and _CREATE.
LOCK_EXCLUSIVE = 2
RELEASE_TIMEOUT_S = 45

library = ctypes.CDLL(os.environ["FAIRFS_LIBRARY"])
library.fairfs_get_error_message.restype = ctypes.c_char_p


class CallOptions(ctypes.Structure):
    _fields_ = [("timeout_ms", ctypes.c_int64), ("cancellation", ctypes.c_void_p)]


def connect_client():
    client = ctypes.c_void_p()
    assert library.fairfs_connect(None, ctypes.byref(client)) == 0
    return client


def open_file(client, path):
    file = ctypes.c_void_p()
    assert library.fairfs_open(client, path, OPEN_FLAGS, 0o644, None, ctypes.byref(file), None) == 0
    return file


def try_lock(file):
    return (
        library.fairfs_set_lock(file, LOCK_EXCLUSIVE, ctypes.c_uint64(0), ctypes.c_uint64(100), 0, None) == 0
    )


def main():
    with LocalCluster() as cluster:
        holder = connect_client()
        open_file(holder, b"/other")  # Keeps the holder's session alive.
        locked_file = open_file(holder, b"/shared")
        assert try_lock(locked_file)
        if not IS_CONTROL:
            os.kill(cluster.get_pid("metadata", cluster.find_leader()), signal.SIGKILL)
        error = library.fairfs_close(
            locked_file, ctypes.byref(CallOptions(timeout_ms=200 if not IS_CONTROL else 5000))
        )
        print("fairfs_close:", library.fairfs_get_error_message().decode() if error else "success")
        waiter = open_file(connect_client(), b"/shared")
        start_time = time.monotonic()
        is_released = wait_until(lambda: try_lock(waiter), RELEASE_TIMEOUT_S, interval_s=0.5)
        print("expected: another client gets the lock once there is a leader")
        print(
            f"got after {time.monotonic() - start_time:.0f} s:",
            "the lock" if is_released else library.fairfs_get_error_message().decode(),
        )
    return 0 if is_released else 1


if __name__ == "__main__":
    exit_code = main()
    sys.stdout.flush()
    os._exit(exit_code)
