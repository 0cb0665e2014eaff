"""Around a failover, a lock from SEEK_END is placed near 2^62, so another mount gets the same range.

Each process has its own file, and repeats: store into a mapping, ftruncate, lock the last 10 bytes.
--control kills no leader.
"""
import collections
import contextlib
import fcntl
import json
import mmap
import multiprocessing
import os
import random
import struct
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

WORKER_COUNT, DURATION_S, SIZE, LOCK_FORMAT = 48, 45, 100000, "hhqqi4x"


def lock_repeatedly(path, remote_path):
    deadline, counts = time.monotonic() + DURATION_S, collections.Counter()
    path.write_bytes(bytes(SIZE))
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), SIZE) as mapping:
        while time.monotonic() < deadline:
            os.pwrite(file.fileno(), b"x", 2 * SIZE)
            mapping[:] = os.urandom(SIZE)
            time.sleep(random.random() * 0.4)
            os.ftruncate(file.fileno(), SIZE)
            fcntl.lockf(file, fcntl.LOCK_EX, 10, -10, os.SEEK_END)
            counts["locks"] += 1
            reply = fcntl.fcntl(file, fcntl.F_OFD_GETLK, struct.pack(LOCK_FORMAT, fcntl.F_WRLCK, 0, 0, 0, 0))
            if (offset := struct.unpack(LOCK_FORMAT, reply)[2]) != SIZE - 10:
                with open(remote_path, "r+b", buffering=0) as remote, contextlib.suppress(BlockingIOError):
                    fcntl.lockf(remote, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, SIZE - 10)
                    counts[f"granted twice, first at {offset:#x}"] += 1
            fcntl.lockf(file, fcntl.LOCK_UN)
    return counts


def restart_leader(cluster):
    servers = json.loads(cluster.run("status", "--json").stdout)["metadata_servers"]
    index = next((index for index, server in enumerate(servers) if server["is_leader"]), 0)
    for action in ("kill", "restart"):
        cluster.control(action, "--metadata", index)
        time.sleep(0.5)


with LocalCluster() as cluster, multiprocessing.Pool(WORKER_COUNT) as pool:
    local, remote, fault_count = cluster.start_mount("local"), cluster.start_mount("remote"), 0
    paths = [(local / f"f{index}", remote / f"f{index}") for index in range(WORKER_COUNT)]
    result, fault_deadline = pool.starmap_async(lock_repeatedly, paths, 1), time.monotonic() + DURATION_S - 5
    while time.monotonic() < fault_deadline and not IS_CONTROL:
        time.sleep(random.uniform(1.5, 3))
        fault_count += 1
        restart_leader(cluster)
    totals = sum(result.get(DURATION_S + 20), collections.Counter())
print(f"expected no lock granted twice in {fault_count} faults, got {dict(totals)}")
exit_with_verdict(len(totals) > 1)
