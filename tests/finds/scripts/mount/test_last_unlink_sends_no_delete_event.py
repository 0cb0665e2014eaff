"""The removal of a file's last name sends no IN_DELETE_SELF if a running process has removed its other name.

All calls are on one mount, and none overlap. With --control, the first process sleeps after its unlink.
"""
import ctypes
import multiprocessing
import os
import select
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

IN_DELETE_SELF, ROUND_COUNT = 0x400, 10
LIBC = ctypes.CDLL(None)


def unlink_and_compute(path, is_removed):
    os.unlink(path)
    is_removed.value = True
    deadline = time.monotonic() + 0.3
    while time.monotonic() < deadline:
        if IS_CONTROL:
            time.sleep(0.3)


with LocalCluster() as cluster:
    root, missing_count = cluster.start_mount("mount"), 0
    for index in range(ROUND_COUNT):
        first, second = root / f"first{index}", root / f"second{index}"
        os.mknod(first)
        os.link(first, second)
        watcher = LIBC.inotify_init()
        assert LIBC.inotify_add_watch(watcher, bytes(first), IN_DELETE_SELF) >= 0
        is_removed = multiprocessing.RawValue("b")
        process = multiprocessing.Process(target=unlink_and_compute, args=(second, is_removed))
        process.start()
        while not is_removed.value and process.is_alive():
            time.sleep(0.01)
        time.sleep(0.1)
        os.unlink(first)
        process.join(30)
        missing_count += not select.select([watcher], [], [], 0.7)[0]
        os.close(watcher)
print(f"expected IN_DELETE_SELF for each of {ROUND_COUNT} files, got none for {missing_count}")
exit_with_verdict(missing_count != 0)
