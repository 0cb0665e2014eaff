"""Checks of the behaviour that depends on the kernel. Each takes one directory, as two mounts show it.

They need no pytest, which starts slowly in an emulated guest. The arguments of the script are two mounts.
"""
import contextlib
import errno
import fcntl
import mmap
import os
import random
import subprocess
import sys
import traceback
from pathlib import Path

from ring_support import IORING_OP_READ, IORING_OP_WRITE, IOSQE_ASYNC, POSITION_OFFSET, Ring
from read_paths import READ_PATHS  # ring_support has added its directory to sys.path.

PAGE_SIZE = mmap.PAGESIZE


def open_file(path: Path, flags: int):
    return open(os.open(path, flags, 0o644), "rb" if flags & os.O_ACCMODE == os.O_RDONLY else "r+b", 0)


def assert_equal(actual: object, expected: object) -> None:
    assert actual == expected, f"expected {expected!r:.200}, got {actual!r:.200}"


def call_ring(opcode: int, descriptor: int, buffer: bytearray, offset: int, entry_flags: int = 0) -> int:
    with contextlib.ExitStack() as stack:
        ring = Ring(stack)
        ring.add_request(opcode, descriptor, buffer, offset, entry_flags)
        return ring.complete_requests()


def check_read_paths_see_each_change(first: Path, second: Path) -> None:
    generator = random.Random(1)
    readers = {name: read for name, read in READ_PATHS.items() if name != "mmap"}  # That is MAP_SHARED.
    for index, (root, flags) in enumerate([(first, 0), (second, 0), (second, os.O_DIRECT)]):
        expected, file_name = bytearray(b"old"), str(index)
        (first / file_name).write_bytes(expected)
        with open_file(first / file_name, flags) as reader, open_file(root / file_name, os.O_RDWR) as writer:
            for offset, length in [(3, 9000), (0, 5000), (4500, 0)]:
                expected[offset:offset + length if length else None] = data = generator.randbytes(length)
                os.pwrite(writer.fileno(), data, offset) if length else writer.truncate(offset)
                for name, read in readers.items():
                    assert_equal((name, read(reader.fileno(), 0, 10_000)), (name, bytes(expected)))


def check_private_mapping_sees_writes(first: Path, second: Path) -> None:
    (first / "f").write_bytes(b"o" * 2 * PAGE_SIZE)
    with open_file(first / "f", os.O_RDONLY) as reader:
        with mmap.mmap(reader.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            for root, flags, data in [(first, 0, b"a"), (second, 0, b"b"), (first, os.O_DIRECT, b"c")]:
                with open_file(root / "f", os.O_RDWR | flags) as writer:
                    assert mapping[:1] != data
                    writer.write(data)
                    assert_equal(mapping[:2], data + b"o")


def check_ring_advances_file_position(first: Path, second: Path) -> None:
    for flags, entry_flags in [(0, 0), (os.O_DIRECT, 0), (os.O_DIRECT, IOSQE_ASYNC)]:
        with open_file(first / "f", os.O_RDWR | os.O_CREAT | os.O_TRUNC | flags) as file:
            for data in map(bytearray, (b"aaa", b"bbb")):
                count = call_ring(IORING_OP_WRITE, file.fileno(), data, POSITION_OFFSET, entry_flags)
                assert_equal(count, 3)
            assert_equal((second / "f").read_bytes(), b"aaabbb")
            file.seek(0)
            for length, expected in [(2, b"aa"), (100, b"abbb"), (100, b"")]:
                buffer = bytearray(length)
                count = call_ring(IORING_OP_READ, file.fileno(), buffer, POSITION_OFFSET, entry_flags)
                assert_equal((count, buffer[:count]), (len(expected), expected))


def check_ring_after_late_direct_flag_advances_or_fails(first: Path, second: Path) -> None:
    with open_file(first / "f", os.O_RDWR | os.O_CREAT) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        counts = [call_ring(IORING_OP_WRITE, file.fileno(), bytearray(data), POSITION_OFFSET)
                  for data in (b"a", b"b")]
        assert (counts, (second / "f").read_bytes()) in [([1, 1], b"ab"), ([-errno.EINVAL] * 2, b"")], counts
        assert_equal((os.pwrite(file.fileno(), b"cd", 0), os.pread(file.fileno(), 9, 0)), (2, b"cd"))


def check_direct_copy_with_short_last_block(first: Path, second: Path) -> None:
    """dd clears O_DIRECT for that block."""
    data = random.Random(2).randbytes(3 * 65536 + 5000)
    command = ["dd", f"of={first / 'f'}", "bs=64k", "iflag=fullblock", "oflag=direct", "status=none"]
    subprocess.run(command, input=data, check=True)
    assert_equal((second / "f").read_bytes(), data)


def check_write_after_clearing_direct_flag_leaves_no_old_page(first: Path, second: Path) -> None:
    with open_file(first / "f", os.O_RDWR | os.O_CREAT | os.O_DIRECT) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, 0)
        file.write(b"o" * (PAGE_SIZE + 10))
        with open_file(second / "f", os.O_RDWR) as writer:
            writer.write(b"n" * (PAGE_SIZE + 5))
            assert_equal(os.pread(file.fileno(), 2 * PAGE_SIZE, 0), b"n" * (PAGE_SIZE + 5) + b"o" * 5)


def check_shared_mapping_of_direct_descriptor_is_ordered_with_calls(first: Path, second: Path) -> None:
    path = first / "f"
    path.write_bytes(b"oooo")
    with open_file(path, os.O_RDWR) as plain, open_file(path, os.O_RDWR | os.O_DIRECT) as direct:
        with mmap.mmap(direct.fileno(), 0) as mapping:
            mapping[:1] = b"a"
            assert_equal(os.pread(plain.fileno(), 4, 0), b"aooo")
            mapping[1:3] = b"bb"
            os.pwrite(plain.fileno(), b"c", 2)
            assert_equal(mapping[:], b"abco")
    assert_equal((second / "f").read_bytes(), b"abco")


def check_appends_of_two_mounts_are_kept(first: Path, second: Path) -> None:
    flags = os.O_RDWR | os.O_CREAT | os.O_APPEND
    with open_file(first / "f", flags | os.O_DIRECT) as direct, open_file(second / "f", flags) as plain:
        for file, data in [(direct, b"a"), (plain, b"b")] * 2:
            file.write(data * 3000)
        assert_equal((first / "f").read_bytes(), (b"a" * 3000 + b"b" * 3000) * 2)


def check_lock_excludes_other_mount(first: Path, second: Path) -> None:
    with open(first / "f", "wb") as holder, open(second / "f", "rb") as other:
        fcntl.flock(holder, fcntl.LOCK_EX)
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
            raise AssertionError("both mounts have the lock")
        holder.close()
        fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


CHECKS = {
    name.removeprefix("check_"): check for name, check in globals().items() if name.startswith("check_")
}

if __name__ == "__main__":
    for check_name, run_check in CHECKS.items():
        directories = [Path(root, check_name) for root in sys.argv[1:]]
        try:
            directories[0].mkdir()
            run_check(*directories)
            print("passed", check_name, flush=True)
        except Exception:
            traceback.print_exc()
