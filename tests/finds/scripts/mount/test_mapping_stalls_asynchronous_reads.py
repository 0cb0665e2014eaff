"""AIO reads of a computing process must not wait for seconds because another job stores to a mapping.

One process stores a byte to a shared mapping of its own file and calls msync once a second. Another submits
16 reads of 4 KiB of an unrelated file with io_submit, and computes until they complete. With --control, the
first process uses pwrite. With --remote-writer, there is no mapping: it keeps a file open with O_RDWR and
uses sendfile on it, while another node writes that file.
"""
import ctypes
import mmap
import multiprocessing
import os
import struct
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
READ_COUNT, READ_SIZE = 16, 4 * KIB


def update_progress_file(mount, remote_mount):
    (mount / "progress").write_bytes(bytes(4096))
    with open(mount / "progress", "r+b", 0) as file, open(os.devnull, "wb") as sink:
        mapping = mmap.mmap(file.fileno(), 0)
        for step in range(1, 100):
            if IS_CONTROL:
                os.pwrite(file.fileno(), bytes([step]), 0)
            elif "--remote-writer" in sys.argv:
                os.sendfile(sink.fileno(), file.fileno(), 0, 4096)
                (remote_mount / "progress").write_bytes(bytes([step]) * 4096)
            else:
                mapping[0] = step
                mapping.flush()
            time.sleep(1)


def measure_read_latencies(path):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, READ_COUNT, ctypes.byref(context)) == 0
    buffer = mmap.mmap(-1, READ_COUNT * READ_SIZE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    blocks = [
        ctypes.create_string_buffer(
            struct.pack(
                "QIIHhIQQq16x",
                0,
                0,
                0,
                0,
                0,
                descriptor,
                address + index * READ_SIZE,
                READ_SIZE,
                index * 64 * KIB,
            )
        )
        for index in range(READ_COUNT)
    ]
    pointers = (ctypes.c_void_p * READ_COUNT)(*map(ctypes.addressof, blocks))
    events, zero_timeout = ctypes.create_string_buffer(32 * READ_COUNT), ctypes.create_string_buffer(16)
    start_time = time.monotonic()
    assert LIBC.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(READ_COUNT), pointers) == READ_COUNT
    latencies = []
    while len(latencies) < READ_COUNT and time.monotonic() - start_time < 60:
        sum(range(20000))
        count = LIBC.syscall(
            SYS_IO_GETEVENTS, context, ctypes.c_long(0), ctypes.c_long(READ_COUNT), events, zero_timeout
        )
        latencies += [time.monotonic() - start_time] * count
    return latencies


with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_b / "input").write_bytes(os.urandom(4 * MIB))
    neighbor = multiprocessing.Process(target=update_progress_file, args=(mount_a, mount_b))
    neighbor.start()
    time.sleep(2)
    try:
        latencies = measure_read_latencies(mount_a / "input")
    finally:
        neighbor.kill()
        neighbor.join()
print(
    f"expected {READ_COUNT} reads within 2 s on idle disks, got"
    f" {[round(latency, 3) for latency in latencies]} s"
)
exit_with_verdict(len(latencies) < READ_COUNT or latencies[-1] > 2)
