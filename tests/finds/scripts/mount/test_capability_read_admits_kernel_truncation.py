"""A read of `security.capability` admits the kernel's truncation, which removes another mount's appends.

Mount A runs in its own PID namespace. Outside it, one process appends through io_uring and repeats after
EAGAIN, and another reads the file's capabilities each millisecond, as `getcap` does. Mount B appends with
O_APPEND. With --control the reader asks for `security.selinux`. With --same-namespace, A shares theirs.
"""
import contextlib
import ctypes
import errno
import mmap
import multiprocessing
import os
import struct
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

DURATION = 15
IO_URING_SETUP, IO_URING_ENTER = 425, 426
SETUP_SQPOLL, ENTER_GETEVENTS, ENTER_SQ_WAKEUP, OP_WRITE, SQES_OFFSET = 2, 1, 2, 23, 0x10000000
LIBC = ctypes.CDLL(None, use_errno=True)


class Ring:
    """An io_uring with one entry."""

    def __init__(self, flags):
        parameters = ctypes.create_string_buffer(120)
        struct.pack_into("I", parameters, 8, flags)
        self.descriptor = LIBC.syscall(IO_URING_SETUP, 1, parameters)
        assert self.descriptor >= 0, os.strerror(ctypes.get_errno())
        self.submission_tail_offset = struct.unpack_from("I", parameters, 44)[0]
        self.head_offset, self.tail_offset, _, _, _, self.entries_offset = struct.unpack_from(
            "6I", parameters, 80
        )
        self.rings = mmap.mmap(self.descriptor, 4096)
        self.submission = mmap.mmap(self.descriptor, 64, offset=SQES_OFFSET)
        self.call_count = 0

    def append_data(self, descriptor, data):
        """Returns the byte count, or a negative errno."""
        buffer = ctypes.create_string_buffer(data, len(data))
        self.submission[:] = struct.pack(
            "BBHiQQII32x", OP_WRITE, 0, 0, descriptor, 0, ctypes.addressof(buffer), len(data), os.RWF_APPEND
        )
        self.call_count += 1
        ctypes.c_uint32.from_buffer(self.rings, self.submission_tail_offset).value = self.call_count
        while struct.unpack_from("I", self.rings, self.tail_offset)[0] != self.call_count:
            LIBC.syscall(IO_URING_ENTER, self.descriptor, 1, 1, ENTER_GETEVENTS | ENTER_SQ_WAKEUP, None, None)
        result = struct.unpack_from("8xi", self.rings, self.entries_offset + (self.call_count - 1) % 2 * 16)[
            0
        ]
        ctypes.c_uint32.from_buffer(self.rings, self.head_offset).value = self.call_count
        return result


def append_with_ring(path, stop_event, refusal_count):
    ring = Ring(SETUP_SQPOLL)
    os.open(
        path, os.O_WRONLY | os.O_APPEND
    )  # An idle appender beside a reader keeps the kernel's size exact.
    while not stop_event.is_set():
        descriptor = os.open(path, os.O_RDWR)
        while (result := ring.append_data(descriptor, b"A-------\n")) == -errno.EAGAIN:
            refusal_count.value += 1
        assert result == 9, result
        os.close(descriptor)


def read_capabilities(path, stop_event):
    descriptor = os.open(path, os.O_RDONLY)
    while not stop_event.wait(0.001):
        with contextlib.suppress(OSError):
            os.getxattr(descriptor, "security.selinux" if IS_CONTROL else "security.capability")


with LocalCluster() as cluster:
    second_mount = cluster.start_mount("b")
    prefix = [] if "--same-namespace" in sys.argv else ["unshare", "--pid", "--fork", "--kill-child"]
    first_mount = cluster.start_mount("a", prefix=prefix, is_warm=False)
    (second_mount / "log").touch()
    stop_event, refusal_count = multiprocessing.Event(), multiprocessing.RawValue("i", 0)
    ring_writer = multiprocessing.Process(
        target=append_with_ring, args=(first_mount / "log", stop_event, refusal_count)
    )
    ring_writer.start()
    reader = multiprocessing.Process(target=read_capabilities, args=(first_mount / "log", stop_event))
    reader.start()
    descriptor = os.open(second_mount / "log", os.O_WRONLY | os.O_APPEND)
    acknowledged_lines = []
    end_time = time.monotonic() + DURATION
    while time.monotonic() < end_time:
        line = b"B%07d" % len(acknowledged_lines)
        assert os.write(descriptor, line + b"\n") == 9
        acknowledged_lines.append(line)
    stop_event.set()
    ring_writer.join(30)
    reader.join(30)
    assert ring_writer.exitcode == 0, f"ring_writer exit code {ring_writer.exitcode}"
    os.close(descriptor)
    stored_lines = set(cluster.read_file("/log").replace(b"\0", b"").split())
    lost_count = sum(line not in stored_lines for line in acknowledged_lines)
    print(
        f"expected 0 lost lines of B, got {lost_count} of {len(acknowledged_lines)}; "
        f"A got EAGAIN {refusal_count.value} times"
    )
exit_with_verdict(lost_count != 0)
