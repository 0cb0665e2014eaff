"""An io_uring for tests, without liburing."""
import contextlib
import ctypes
import mmap
import os
import struct
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "audit"))
from read_paths import _call_kernel  # noqa: E402

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, IORING_OFF_SQES = 425, 426, 0x10000000
IORING_OP_POLL_ADD, IORING_OP_READ, IORING_OP_WRITE, IORING_OP_FTRUNCATE = 6, 22, 23, 55
IOSQE_FIXED_FILE, IOSQE_IO_LINK, IOSQE_ASYNC = 1, 4, 16
SYS_IO_URING_REGISTER, IORING_REGISTER_FILES, IORING_OP_NOP = 427, 2, 0
ENTRY_COUNT, ENTRY_SIZE, ADDRESS_OFFSET = 4, 64, 16
POSITION_OFFSET = 2**64 - 1


class Ring:
    """An io_uring for at most ENTRY_COUNT requests in total, with its own thread."""

    def __init__(self, stack: contextlib.ExitStack) -> None:
        self.thread = stack.enter_context(ThreadPoolExecutor(1))
        parameters = (ctypes.c_uint32 * 30)()
        self.descriptor = self.thread.submit(
            _call_kernel, SYS_IO_URING_SETUP, ENTRY_COUNT, ctypes.addressof(parameters)
        ).result()
        stack.callback(os.close, self.descriptor)
        self.queues = stack.enter_context(mmap.mmap(self.descriptor, 4096))
        self.entries = stack.enter_context(
            mmap.mmap(self.descriptor, ENTRY_COUNT * ENTRY_SIZE, offset=IORING_OFF_SQES)
        )
        struct.pack_into(f"{ENTRY_COUNT}I", self.queues, parameters[16], *range(ENTRY_COUNT))
        self.tail_offset, self.completion_tail_offset = parameters[11], parameters[21]
        self.completion_offset, self.request_count = parameters[25], 0

    def add_request(self, opcode, descriptor, buffer=b"", offset=0, entry_flags=0, call_flags=0) -> None:
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer)) if len(buffer) else 0
        fields = (opcode, entry_flags, descriptor, offset, address, len(buffer), call_flags)
        struct.pack_into("BB2xiQQII", self.entries, self.request_count * ENTRY_SIZE, *fields)
        self.request_count += 1
        struct.pack_into("I", self.queues, self.tail_offset, self.request_count)

    def register_files(self, *descriptors: int) -> None:
        table = (ctypes.c_int * len(descriptors))(*descriptors)
        _call_kernel(
            SYS_IO_URING_REGISTER, self.descriptor, IORING_REGISTER_FILES, ctypes.addressof(table), len(table)
        )

    def submit_requests(self) -> None:
        self.thread.submit(
            _call_kernel, SYS_IO_URING_ENTER, self.descriptor, ENTRY_COUNT, 0, 0, 0, 0
        ).result()

    def erase_entries(self) -> None:
        """A program may reuse the entries that it has submitted."""
        self.entries[:] = bytes(len(self.entries))

    def wait_for_result(self) -> int:
        """Submit all requests, and return the result of the last. Must run on `thread`."""
        while self.queues[self.completion_tail_offset] != self.request_count:
            _call_kernel(SYS_IO_URING_ENTER, self.descriptor, ENTRY_COUNT, 0, 0, 0, 0)
            _call_kernel(SYS_IO_URING_ENTER, self.descriptor, 0, self.request_count, 1, 0, 0)
        return struct.unpack_from("i", self.queues, self.completion_offset + 16 * self.request_count - 8)[0]

    def complete_requests(self) -> int:
        return self.thread.submit(self.wait_for_result).result()
