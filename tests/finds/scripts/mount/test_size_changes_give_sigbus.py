"""A store to a mapped byte below every size of the file must not raise SIGBUS.

Mounts A and B each store at offset 4096 and call ftruncate. No size is below 4608, and there is no fault.
With --control, only A truncates. With --fallocate, A only loads and calls fallocate, and B truncates; that
shows the bug in fewer runs.
"""
import multiprocessing.connection
import os
import random
import signal
import sys
import time

from mappings import Mapping
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

MIN_SIZE = 4608
LOAD_SECONDS = 45


def run_role(role, path):
    descriptor = os.open(path, os.O_RDWR)
    mapping = Mapping(descriptor, 8192)
    while True:
        if role == "load":
            mapping.load_bytes(4096, 8)
        elif role == "store":
            mapping.store_bytes(4096, os.urandom(8))
        elif role == "fallocate":
            os.posix_fallocate(descriptor, 0, random.randrange(MIN_SIZE, 20000))
        else:
            os.ftruncate(descriptor, random.randrange(MIN_SIZE, 20000))
        time.sleep(random.random() * 0.004)


with LocalCluster() as cluster:
    paths = {name: cluster.start_mount(name) / "file" for name in "ab"}
    paths["a"].write_bytes(b"h" * MIN_SIZE)
    roles = [("a", "store"), ("b", "store"), ("a", "truncate")] + [("b", "truncate")] * (not IS_CONTROL)
    if "--fallocate" in sys.argv:
        roles = [("a", "load"), ("a", "fallocate"), ("b", "truncate")]
    processes = [multiprocessing.Process(target=run_role, args=(role, paths[name])) for name, role in roles]
    start_time = time.monotonic()
    for process in processes:
        process.start()
    multiprocessing.connection.wait([process.sentinel for process in processes], LOAD_SECONDS)
    time.sleep(0.5)
    exit_code = next((process.exitcode for process in processes if process.exitcode is not None), None)
    print(
        f"expected no signal; got exit code {exit_code} after {time.monotonic() - start_time:.0f} s",
        f"(SIGBUS is {-signal.SIGBUS})",
    )
    for process in processes:
        process.kill()
    for process in processes:
        process.join(4)
    print(*cluster.read_log("a").splitlines()[-2:], sep="\n")
exit_with_verdict(exit_code is not None)
