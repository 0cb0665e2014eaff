"""On the writer's mount, sendfile ends, and a mapping gives SIGBUS, below a size that fstat has just
returned.

The file only grows, by O_APPEND writes. Readers call fstat, and then read the last byte with sendfile or from
a large mapping that they made earlier. --control runs the readers on another mount.
"""
import collections
import ctypes
import mmap
import multiprocessing
import os
import resource
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

DURATION_S = 20
READER_COUNT = 3
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))


def follow_with_sendfile(path, deadline, results):
    counts, descriptor, copy = collections.Counter(), os.open(path, os.O_RDONLY), os.memfd_create("copy")
    while time.monotonic() < deadline:
        offset = os.fstat(descriptor).st_size - 1
        counts["correct" if os.sendfile(copy, descriptor, offset, 1) == 1 else "end of file"] += 1
        time.sleep(0.001)
    results.put(counts)


def follow_with_mapping(path, deadline):
    descriptor = os.open(path, os.O_RDONLY)
    address = LIBC.mmap(
        None, ctypes.c_size_t(512 * MIB), mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)
    )
    while time.monotonic() < deadline:
        assert (
            ctypes.string_at(address + os.fstat(descriptor).st_size - 1, 1) == b"x"
        ), "the mapping shows a zero"
        time.sleep(0.001)


with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_a / "log").write_bytes(b"x")
    deadline, results = time.monotonic() + DURATION_S, multiprocessing.Queue()
    path = (mount_b if IS_CONTROL else mount_a) / "log"
    mappers = []
    for _ in range(READER_COUNT):
        multiprocessing.Process(
            target=follow_with_sendfile, args=(path, deadline, results), daemon=True
        ).start()
        mappers.append(
            multiprocessing.Process(target=follow_with_mapping, args=(path, deadline), daemon=True)
        )
        mappers[-1].start()
    with open(mount_a / "log", "ab", 0) as file:
        while time.monotonic() < deadline:
            file.write(b"x" * 700_000)
            time.sleep(0.05)
    counts = sum((results.get(timeout=60) for _ in range(READER_COUNT)), collections.Counter())
    for mapper in mappers:
        mapper.join(30)
exit_codes = [mapper.exitcode for mapper in mappers]
print(
    f"expected only correct results and exit codes of 0, got {dict(counts)} and {exit_codes} (-7 is SIGBUS)"
)
exit_with_verdict(set(counts) != {"correct"} or any(exit_codes))
