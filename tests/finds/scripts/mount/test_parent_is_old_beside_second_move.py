"""`..` is older than a move that had returned before the stat began, if the directory moves again meanwhile.

Node a moves `job` from p0 to p1, p2 and so on. One process on node b has `job` as its working directory, and
calls stat on `..` every 10 ms. With --control, no move overlaps a stat.
"""
import contextlib
import multiprocessing
import os
import random
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

PARENT_COUNT = 800


def move_job(mount, completed_index, lock):
    for index in range(1, PARENT_COUNT):
        with lock:
            os.rename(mount / f"p{index - 1}/job", mount / f"p{index}/job")
            completed_index.value = index
        time.sleep(random.random() * 0.02)


with LocalCluster() as cluster:
    node_a, node_b = [cluster.start_mount(name) for name in "ab"]
    indices_by_inode = {}
    for parent_index in range(PARENT_COUNT):
        (node_a / f"p{parent_index}").mkdir()
        indices_by_inode[(node_a / f"p{parent_index}").stat().st_ino] = parent_index
    (node_a / "p0/job").mkdir()
    os.chdir(node_b / "p0/job")
    completed_index = multiprocessing.RawValue("i", 0)
    lock = multiprocessing.Lock() if IS_CONTROL else contextlib.nullcontext()
    mover = multiprocessing.Process(target=move_job, args=(node_a, completed_index, lock), daemon=True)
    mover.start()
    stat_count, failures, deadline = 0, [], time.monotonic() + 60
    while mover.is_alive() and time.monotonic() < deadline:
        with lock:
            min_index, start_time = completed_index.value, time.monotonic()
            found_index = indices_by_inode[os.stat("..").st_ino]
        stat_count += 1
        if found_index < min_index:
            failures.append(f"p{found_index} after p{min_index} in {time.monotonic() - start_time:.3f} s")
        time.sleep(0.01)
    os.chdir("/")
print(f"expected no old parent, got {len(failures)} in {stat_count} calls: {failures[:3]}")
exit_with_verdict(bool(failures))
