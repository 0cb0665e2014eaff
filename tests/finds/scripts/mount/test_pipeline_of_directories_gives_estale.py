"""Renames of job directories through three queue directories give ESTALE, although nobody else moves that
directory.

Node i moves directories from queue i to queue i+1. Each directory has one worker on each node, so it cannot
move during that worker's call, and no call takes 20 s. A monitor on each node runs the equivalent of `ls -l`
on the queues; its errors are not counted. --control has no monitors.
"""
import collections
import contextlib
import errno
import multiprocessing
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

NODE_COUNT = 3
WORKER_COUNT = int(os.environ.get("WORKER_COUNT", 4))
JOBS_PER_WORKER = 5
DURATION_S = 15


def move_jobs(mount, node_index, worker_index, results):
    counts, longest_s = collections.Counter(), 0
    source, destination = mount / str(node_index), mount / str((node_index + 1) % NODE_COUNT)
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        time.sleep(0.005)
        for name in os.listdir(source):
            if not name.startswith(f"{worker_index}-") or time.monotonic() > deadline:
                continue
            start_time = time.monotonic()
            try:
                os.rename(source / name, destination / name)
                counts["success"] += 1
            except OSError as error:
                counts[errno.errorcode[error.errno]] += 1
            longest_s = max(longest_s, time.monotonic() - start_time)
    results.put((counts, longest_s))


def list_jobs(mount):
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        for path in mount.glob("*/*"):
            with contextlib.suppress(OSError):
                path.stat()
        time.sleep(0.05)


with LocalCluster() as cluster:
    mounts = [cluster.start_mount(f"node{index}") for index in range(NODE_COUNT)]
    for node_index in range(NODE_COUNT):
        (mounts[0] / str(node_index)).mkdir()
    for index in range(WORKER_COUNT * JOBS_PER_WORKER):
        (mounts[0] / f"0/{index % WORKER_COUNT}-{index}").mkdir()
    results = multiprocessing.Queue()
    for node_index in range(NODE_COUNT):
        if not IS_CONTROL:
            multiprocessing.Process(target=list_jobs, args=(mounts[node_index],), daemon=True).start()
        for worker_index in range(WORKER_COUNT):
            arguments = (mounts[node_index], node_index, worker_index, results)
            multiprocessing.Process(target=move_jobs, args=arguments, daemon=True).start()
    outcomes = [results.get(timeout=DURATION_S + 120) for _ in range(NODE_COUNT * WORKER_COUNT)]
counts = sum((counts for counts, _ in outcomes), collections.Counter())
print(
    f"expected only success, got {dict(counts)}; "
    f"longest call {max(duration for _, duration in outcomes):.1f} s"
)
exit_with_verdict(set(counts) != {"success"})
