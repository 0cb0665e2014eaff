"""Nodes that take turns by moving a directory between two parents get ESTALE in place of ENOENT.

Each node repeats rename("free/token", "held/token"), and moves it back if that has succeeded.
With --control, the token is a regular file.
"""
import collections
import errno
import multiprocessing
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

DURATION_S = 15


def move_token(mount):
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    names = ["free/token", "held/token"]
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        try:
            os.rename(mount / names[0], mount / names[1])
            names.reverse()
            counts["success"] += 1
        except OSError as error:
            counts[errno.errorcode[error.errno]] += 1
        counts["over 0.9 s"] += time.monotonic() - start_time > 0.9
    return counts


with LocalCluster() as cluster:
    mounts = [cluster.start_mount(name) for name in "abc"]
    for name in ("free", "held"):
        (mounts[0] / name).mkdir()
    token = mounts[0] / "free/token"
    token.touch() if IS_CONTROL else token.mkdir()
    with multiprocessing.Pool(len(mounts)) as pool:
        total_counts = sum(pool.map_async(move_token, mounts).get(90), collections.Counter())
print(f"expected only success and ENOENT, got {dict(total_counts)}")
exit_with_verdict(bool(set(total_counts) - {"success", "ENOENT", "over 0.9 s"}))
