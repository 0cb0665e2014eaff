"""A `stat` that starts after another mount's `chmod` has returned must show the new mode.

A low-priority process on mount A shares its CPU with a busy process. It calls `stat` twice on each directory,
which the kernel has not seen before. Mount B changes the directory's mode during the first call. There is no
fault. With --control, A's kernel already has each directory's inode.
"""
import multiprocessing
import os
import stat
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

DIRECTORY_COUNT = 300
DURATION = 40
CPU = max(os.sched_getaffinity(0))


def use_cpu(end_time):
    os.sched_setaffinity(0, {CPU})
    while time.monotonic() < end_time:
        pass


def check_modes(parent, end_time, started_index, changed_index, stale_count):
    parent_descriptor = os.open(parent, os.O_RDONLY)
    os.sched_setaffinity(0, {CPU})
    os.nice(19)
    for index in range(DIRECTORY_COUNT):
        if time.monotonic() > end_time or stale_count.value >= 3:
            break
        started_index.value = index
        os.stat(str(index), dir_fd=parent_descriptor)
        is_changed = changed_index.value == index
        mode = stat.S_IMODE(os.stat(str(index), dir_fd=parent_descriptor).st_mode)
        if is_changed and mode != 0o700:
            stale_count.value += 1
            print(f"directory {index}: expected mode 0o700, got {mode:#o}", flush=True)
        while changed_index.value != index:
            time.sleep(0.001)


with LocalCluster() as cluster:
    reader_parent, changer_parent = (cluster.start_mount(name) / "parent" for name in "ab")
    for index in range(DIRECTORY_COUNT):
        (changer_parent / str(index)).mkdir(mode=0o755, parents=True)
    time.sleep(6)  # The kernel keeps only the entries of a directory that has not changed for 5 s.
    for name in os.listdir(reader_parent):
        if IS_CONTROL:
            (reader_parent / name).stat()
    end_time = time.monotonic() + DURATION
    started_index, changed_index, stale_count = (
        multiprocessing.RawValue("i", value) for value in (-1, -1, 0)
    )
    busy_process = multiprocessing.Process(target=use_cpu, args=(end_time,), daemon=True)
    reader = multiprocessing.Process(
        target=check_modes, args=(reader_parent, end_time, started_index, changed_index, stale_count)
    )
    busy_process.start()
    reader.start()
    while reader.is_alive():
        if (index := started_index.value) != changed_index.value:
            (changer_parent / str(index)).chmod(0o700)
            changed_index.value = index
        time.sleep(0.0005)
    busy_process.kill()
    print(f"expected 0 stale modes, got {stale_count.value} for {changed_index.value + 1} directories")
exit_with_verdict(stale_count.value != 0)
