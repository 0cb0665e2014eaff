"""An AIO overwrite must land at its offset, whatever its thread does next.

Two nodes have a file of 1 MiB open for writing. A process submits an AIO overwrite of 4 KiB, writes a line to
a separate log file with pwritev2 and RWF_APPEND, and then waits for the overwrite. With --control, it writes
the line without the flag.
"""
import ctypes
import mmap
import os
import struct
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict

LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209
WRITE_COUNT, WRITE_SIZE = 20, 4 * KIB


def run_writes(descriptor, log_descriptor):
    context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    buffer = mmap.mmap(-1, WRITE_SIZE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    event = ctypes.create_string_buffer(32)
    for index in range(WRITE_COUNT):
        buffer[:] = bytes([index + 1]) * WRITE_SIZE
        fields = (0, 0, 0, 1, 0, descriptor, address, WRITE_SIZE, index * WRITE_SIZE)
        block = ctypes.create_string_buffer(struct.pack("QIIHhIQQq16x", *fields))
        pointers = (ctypes.c_void_p * 1)(ctypes.addressof(block))
        assert LIBC.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(1), pointers) == 1
        os.pwritev(log_descriptor, [b"submitted\n"], index * 10, 0 if IS_CONTROL else os.RWF_APPEND)
        assert LIBC.syscall(SYS_IO_GETEVENTS, context, ctypes.c_long(1), ctypes.c_long(1), event, None) == 1
        assert struct.unpack_from("q", event, 16)[0] == WRITE_SIZE
    os.fsync(descriptor)


with LocalCluster(disk_size="128MiB") as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_b / "shared").write_bytes(bytes(MIB))
    with open(mount_b / "shared", "r+b", 0), open(mount_a / "log", "wb", 0) as log_file:
        descriptor = os.open(mount_a / "shared", os.O_WRONLY | os.O_DIRECT)
        time.sleep(2)
        run_writes(descriptor, log_file.fileno())
        os.close(descriptor)
    stored = cluster.read_file("/shared")
missing_count = sum(stored[index * WRITE_SIZE] != index + 1 for index in range(WRITE_COUNT))
print(f"expected {WRITE_COUNT} acknowledged overwrites in place and size {MIB}")
print(f"got {missing_count} missing, size {len(stored)}, and appended blocks {list(stored[MIB::WRITE_SIZE])}")
exit_with_verdict(missing_count != 0 or len(stored) != MIB)
