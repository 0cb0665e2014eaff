"""After `munmap` has written a store back, a mapping on another mount still shows the old byte.

Meanwhile a third mount writes another page of the file. There is no fault. --control omits that writer.
"""
import ctypes
import mmap
import multiprocessing
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

TIMEOUT_S = 30
LIBC = ctypes.CDLL(None)
LIBC.mmap.restype = ctypes.c_void_p
LIBC.mmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
LIBC.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]


def overwrite_second_page(path, stop_event):
    with open(path, "r+b", buffering=0) as file:
        while not stop_event.wait(0.002):
            os.pwrite(file.fileno(), b"x", mmap.PAGESIZE)


def count_stale_loads(writer_file, reader_file):
    deadline = time.monotonic() + TIMEOUT_S
    store_count = stale_count = 0
    with mmap.mmap(reader_file.fileno(), 1, prot=mmap.PROT_READ) as reader_mapping:
        while time.monotonic() < deadline and stale_count < 3:
            store_count += 1
            expected = store_count % 256
            # Python's mmap would also close a descriptor, which waits for the other mounts.
            protection = mmap.PROT_READ | mmap.PROT_WRITE
            address = LIBC.mmap(None, 1, protection, mmap.MAP_SHARED, writer_file.fileno(), 0)
            ctypes.memset(address, expected, 1)
            reader_mapping[0]
            LIBC.munmap(address, 1)
            actual = reader_mapping[0]
            if actual != expected:
                stale_count += 1
                print(f"store {store_count}: expected {expected}, got {actual}")
    print(f"stale loads: expected 0, got {stale_count} of {store_count}")
    return stale_count


with LocalCluster() as cluster:
    paths = [cluster.start_mount(name) / "file" for name in "abc"]
    paths[0].write_bytes(bytes(2 * mmap.PAGESIZE))
    stop_event = multiprocessing.Event()
    if IS_CONTROL:
        stop_event.set()
    process = multiprocessing.Process(target=overwrite_second_page, args=(paths[2], stop_event))
    process.start()
    try:
        with open(paths[0], "r+b") as writer_file, open(paths[1], "rb") as reader_file:
            stale_count = count_stale_loads(writer_file, reader_file)
    finally:
        stop_event.set()
        process.join(30)
exit_with_verdict(stale_count != 0)
