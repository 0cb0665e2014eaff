"""One process's AIO overwrites of a shared file must not stop the other jobs of its node.

Two nodes have one preallocated file open for writing. A process on node A submits 512 overwrites of 4 KiB
with io_submit, and computes until they complete. Another process on A locks a small, unrelated file and reads
it in a loop. With --control, the writer sleeps in io_getevents instead of computing.
"""
import ctypes
import fcntl
import mmap
import multiprocessing
import os
import struct
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
WRITE_COUNT, WRITE_SIZE = int(os.environ.get("WRITE_COUNT", 512)), 4 * KIB


def record_longest_read(path, longest_time):
    with open(path, "rb", 0) as file:
        fcntl.lockf(file, fcntl.LOCK_SH)
        while True:
            start_time = time.monotonic()
            try:
                os.pread(file.fileno(), 4096, 0)
            except OSError as error:
                longest_time.value = max(longest_time.value, time.monotonic() - start_time)
                return print(f"the other process's read failed: {error}", flush=True)
            longest_time.value = max(longest_time.value, time.monotonic() - start_time)
            time.sleep(0.01)


def run_writes(descriptor):
    context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, WRITE_COUNT, ctypes.byref(context)) == 0
    buffer = mmap.mmap(-1, WRITE_SIZE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    blocks = [
        ctypes.create_string_buffer(
            struct.pack(
                "QIIHhIQQq16x", 0, 0, 0, 1, 0, descriptor, address, WRITE_SIZE, (index + 1) * WRITE_SIZE
            )
        )
        for index in range(WRITE_COUNT)
    ]
    pointers = (ctypes.c_void_p * WRITE_COUNT)(*map(ctypes.addressof, blocks))
    events = ctypes.create_string_buffer(32 * WRITE_COUNT)
    start_time = time.monotonic()
    assert LIBC.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(WRITE_COUNT), pointers) == WRITE_COUNT
    print(f"io_submit took {time.monotonic() - start_time:.2f} s")
    results = []
    while len(results) < WRITE_COUNT and time.monotonic() - start_time < 60:
        if not IS_CONTROL:
            sum(range(200000))
        timeout = struct.pack("qq", 1 if IS_CONTROL else 0, 0)
        minimum_count = ctypes.c_long(WRITE_COUNT - len(results) if IS_CONTROL else 0)
        count = LIBC.syscall(
            SYS_IO_GETEVENTS, context, minimum_count, ctypes.c_long(WRITE_COUNT), events, timeout
        )
        results += [struct.unpack_from("q", events, 32 * index + 16)[0] for index in range(count)]
    print(f"{len(results)} writes took {time.monotonic() - start_time:.2f} s, with results {set(results)}")


with LocalCluster(disk_size="256MiB") as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_b / "small").write_bytes(bytes(4096))
    longest_time = multiprocessing.Value("d", 0)
    reader = multiprocessing.Process(target=record_longest_read, args=(mount_a / "small", longest_time))
    reader.start()
    with open(mount_b / "shared", "wb", 0) as remote_file:
        remote_file.truncate(64 * MIB)
        descriptor = os.open(mount_a / "shared", os.O_WRONLY | os.O_DIRECT)
        remote_file.write(b"header")
        time.sleep(2)
        run_writes(descriptor)
        os.close(descriptor)
    time.sleep(3)
    reader.kill()
    reader.join()
    print(cluster.read_log("a")[-600:])
print(f"expected the other process's cached reads within 2 s, got at most {longest_time.value:.2f} s")
exit_with_verdict(longest_time.value > 2)
