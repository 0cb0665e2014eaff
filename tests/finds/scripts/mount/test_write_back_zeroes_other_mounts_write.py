"""`msync` must write only the bytes that the process has changed.

A process on mount B extends a file with 64-byte records by `pwrite`. A process on mount A repeatedly changes
the first byte of the newest acknowledged record through a shared mapping, and calls `msync`. There is no
fault. At the end `fairfs get` must return the other 63 bytes of each record. With --control the file has its
final size from the start. With --no-msync, A calls msync only at the end (for diagnosis; this passes).
"""
import ctypes
import mmap
import multiprocessing
import os
import random
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

RECORD = b"P" * 64
MAX_RECORD_COUNT = 20000
MAX_SIZE = len(RECORD) * MAX_RECORD_COUNT
DURATION = 15
MS_SYNC = 4
LIBC = ctypes.CDLL(None, use_errno=True)  # Python's mmap module cannot map beyond the end of a file.
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [
    ctypes.c_void_p,
    ctypes.c_size_t,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_int,
    ctypes.c_long,
]
LIBC.msync.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]


def mark_newest_record(path, record_count, is_stopped):
    descriptor = os.open(path, os.O_RDWR)
    address = LIBC.mmap(None, MAX_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    mapping = (ctypes.c_ubyte * MAX_SIZE).from_address(address)
    while not is_stopped.value:
        mapping[(record_count.value - 1) * len(RECORD)] = random.randrange(1, 256)
        if "--no-msync" not in sys.argv:
            assert LIBC.msync(address, MAX_SIZE, MS_SYNC) == 0
    assert LIBC.msync(address, MAX_SIZE, MS_SYNC) == 0


with LocalCluster() as cluster:
    mapper_mount, writer_mount = cluster.start_mount("a"), cluster.start_mount("b")
    record_count, is_stopped = multiprocessing.RawValue("q", 1), multiprocessing.RawValue("b", False)
    with open(writer_mount / "file", "wb") as file:
        file.truncate(MAX_SIZE if IS_CONTROL else 0)
        file.write(RECORD)
    mapper = multiprocessing.Process(
        target=mark_newest_record, args=(mapper_mount / "file", record_count, is_stopped)
    )
    mapper.start()
    descriptor = os.open(writer_mount / "file", os.O_WRONLY)
    end_time = time.monotonic() + DURATION
    while time.monotonic() < end_time and record_count.value < MAX_RECORD_COUNT:
        assert os.pwrite(descriptor, RECORD, record_count.value * len(RECORD)) == len(RECORD)
        record_count.value += 1
    os.close(descriptor)
    is_stopped.value = True
    mapper.join(60)
    assert mapper.exitcode == 0, f"mapper exit code {mapper.exitcode}"
    data = cluster.read_file("/file")
    records = [data[index * len(RECORD) : (index + 1) * len(RECORD)] for index in range(record_count.value)]
    lost_indexes = [index for index, record in enumerate(records) if record[1:] != RECORD[1:]]
    for index in lost_indexes[:3]:
        print(
            f"record {index}: expected 63 x 'P' after the first byte, got {records[index].count(0)} NUL bytes"
        )
    print(f"expected 0 lost records, got {len(lost_indexes)} of {len(records)} acknowledged ones")
exit_with_verdict(bool(lost_indexes))
