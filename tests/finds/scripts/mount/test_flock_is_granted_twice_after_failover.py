"""`flock` must exclude across mounts, also during a change of the metadata leader.

One process on each of two mounts repeats: open, flock(LOCK_EX), a critical section of 0.3 s, close. The
processes record their critical sections in shared memory. Every few seconds the metadata servers are
restarted, which takes well under the session timeout of 20 s. With --control each process calls LOCK_UN
before the close.
"""
import fcntl
import multiprocessing
import os
import random
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

DURATION = 50
FILE_COUNT = 8


def repeat_critical_section(path, holder_count, overlap_count, section_count, stop_event):
    os.sched_setaffinity(0, {random.choice(sorted(os.sched_getaffinity(0)))})
    while not stop_event.is_set():
        descriptor = os.open(path, os.O_RDONLY)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with holder_count.get_lock():
            holder_count.value += 1
            section_count.value += 1
            if holder_count.value > 1:
                overlap_count.value += 1
                print(f"{path.name}: expected 1 holder of LOCK_EX, got {holder_count.value}", flush=True)
        time.sleep(0.3)
        with holder_count.get_lock():
            holder_count.value -= 1
        if IS_CONTROL:
            fcntl.flock(descriptor, fcntl.LOCK_UN)
        os.close(descriptor)


with LocalCluster() as cluster:
    mount_points = [cluster.start_mount(name) for name in "ab"]
    stop_event = multiprocessing.Event()
    overlap_count, section_count = multiprocessing.RawValue("i", 0), multiprocessing.RawValue("i", 0)
    processes = []
    for name in (f"lock{index}" for index in range(FILE_COUNT)):
        (mount_points[0] / name).touch()
        holder_count = multiprocessing.Value("i", 0)
        processes += [
            multiprocessing.Process(
                target=repeat_critical_section,
                daemon=True,
                args=(mount_point / name, holder_count, overlap_count, section_count, stop_event),
            )
            for mount_point in mount_points
        ]
    time.sleep(2)
    for process in processes:
        process.start()
    end_time = time.monotonic() + DURATION
    restart_count = 0
    while time.monotonic() < end_time and overlap_count.value < 3:
        time.sleep(3)
        cluster.control("restart", "--metadata", "all")
        restart_count += 1
    stop_event.set()
    for process in processes:
        process.join(20)
    print(
        f"expected 0 overlaps, got {overlap_count.value} in {section_count.value} critical sections "
        f"and {restart_count} restarts"
    )
exit_with_verdict(overlap_count.value != 0)
