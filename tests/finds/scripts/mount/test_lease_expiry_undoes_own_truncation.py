"""Around a lease expiry, bytes that a successful ftruncate has removed return to the file for good.

Each process is the only user of its file, on one mount. It repeats: store into a shared mapping, ftruncate
below the stores, extend the file, and fsync. The removed range must then be zeros, also on another mount.
The metadata leader is killed every few seconds. With --pause the mount is paused for 3 s instead, and with
--control there is no fault. With --plain there is none either, but two mounts truncate an unrelated dirty
file (HANG29).
"""
import itertools
import json
import mmap
import multiprocessing
import os
import random
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

WORKER_COUNT, DURATION_S, FULL_SIZE, SHORT_SIZE = 8, 40, 8000, 5000


def truncate_repeatedly(path, remote_path):
    """Returns the numbers of truncations, of undone ones, and of those that took over 1.4 s."""
    deadline, call_count, failure_count, slow_count = time.monotonic() + DURATION_S, 0, 0, 0
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FULL_SIZE)
    with mmap.mmap(descriptor, FULL_SIZE) as mapping:
        while time.monotonic() < deadline:
            call_count += 1
            mapping[:] = bytes([1 + call_count % 255]) * FULL_SIZE
            start_time = time.monotonic()
            os.ftruncate(descriptor, SHORT_SIZE)
            elapsed_s = time.monotonic() - start_time
            slow_count += elapsed_s > 1.4
            os.pwrite(descriptor, b"\0", 2 * FULL_SIZE)
            os.fsync(descriptor)
            if os.pread(descriptor, FULL_SIZE, SHORT_SIZE).strip(b"\0"):
                byte_count = len(remote_path.read_bytes()[SHORT_SIZE:].replace(b"\0", b""))
                failure_count += byte_count != 0
                print(f"{path.name}: {byte_count} truncated bytes are back; ftruncate took {elapsed_s:.2f} s")
    os.close(descriptor)
    return call_count, failure_count, slow_count


def change_shared_file(path, is_store):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 4608) as mapping:
        deadline = time.monotonic() + DURATION_S - 4
        while time.monotonic() < deadline:
            if is_store:
                mapping[4096:4104] = os.urandom(8)
            else:
                file.truncate(random.randrange(4608, 20000))
            time.sleep(random.random() * 0.004)


def restart_leader(cluster):
    servers = json.loads(cluster.run("status", "--json").stdout)["metadata_servers"]
    index = next((index for index, server in enumerate(servers) if server["is_leader"]), 0)
    for action in ("kill", "restart"):
        cluster.control(action, "--metadata", index)
        time.sleep(0.5)


with LocalCluster() as cluster, multiprocessing.Pool(WORKER_COUNT) as pool:
    local, remote, fault_count = cluster.start_mount("local"), cluster.start_mount("remote"), 0
    paths = [(local / f"f{index}", remote / f"f{index}") for index in range(WORKER_COUNT)]
    result, fault_deadline = pool.starmap_async(truncate_repeatedly, paths), time.monotonic() + DURATION_S - 5
    if "--plain" in sys.argv:
        (local / "shared").write_bytes(bytes(4608))
        for arguments in itertools.product([local / "shared", remote / "shared"], [False, True]):
            multiprocessing.Process(target=change_shared_file, args=arguments, daemon=True).start()
    while time.monotonic() < fault_deadline and not IS_CONTROL and "--plain" not in sys.argv:
        time.sleep(random.uniform(2, 3))
        fault_count += 1
        if "--pause" not in sys.argv:
            restart_leader(cluster)
            continue
        with cluster.pause(local.name):
            time.sleep(3)
    total_count, undone_count, total_slow_count = map(sum, zip(*result.get(DURATION_S + 60)))
print(f"expected no undone truncation of {total_count} in {fault_count} faults, got {undone_count};",
      f"{total_slow_count} took over 1.4 s")
exit_with_verdict(undone_count != 0)
