"""Mappings, sendfile and copy_file_range use the kernel's size, which must agree with that of stat."""
import contextlib
import ctypes
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from conftest import wait_until
from mount_support import mount_cluster

FOLLOWER_SOURCE = """
import ctypes, mmap, os, resource, sys, time
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
descriptor, final_size, copy = os.open(sys.argv[1], os.O_RDONLY), int(sys.argv[2]), os.memfd_create("copy")
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
address = libc.mmap(None, ctypes.c_size_t(final_size), mmap.PROT_READ, mmap.MAP_SHARED, descriptor,
                    ctypes.c_long(0))
print(flush=True)
while (size := os.fstat(descriptor).st_size) < final_size:
    if sys.argv[3] == "mapping":
        assert ctypes.string_at(address + size - 1, 1) == b"x"
    else:
        assert os.sendfile(copy, descriptor, size - 1, 1) == 1
    time.sleep(0.001)
"""
# The parent of posix_spawn waits uninterruptibly while the child opens the FIFO.
BLOCKED_WRITER_SOURCE = """
import os, sys
os.write(os.open(sys.argv[1], os.O_RDWR), b"a" * 2000)
print(flush=True)
os.posix_spawn("/bin/true", ["true"], {},
               file_actions=[(os.POSIX_SPAWN_OPEN, 0, sys.argv[2], os.O_RDONLY, 0)])
"""


@pytest.fixture
def paths(start_cluster):
    """The paths of one file on two mounts."""
    cluster = start_cluster("--servers", 2)
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(mount_cluster(cluster, cluster.directory / name)) / "f" for name in "ab"]


@pytest.fixture
def remote_writer(paths):
    """One of eight writers on the second mount, which make the kernel's size unbounded on the first."""
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(open(paths[1], "w+b", 0)) for _ in range(8)][0]


def read_with_sendfile(file, length):
    with open(os.memfd_create("copy"), "rb", 0) as copy:
        return os.pread(copy.fileno(), os.sendfile(copy.fileno(), file.fileno(), 0, length), 0)


def test_last_reported_byte_is_readable_during_local_appends(paths):
    record, record_count = b"x" * 700_000, 100
    paths[0].write_bytes(b"x")
    command = [sys.executable, "-c", FOLLOWER_SOURCE, paths[0], str(1 + record_count * len(record))]
    with contextlib.ExitStack() as stack:
        followers = []
        for method in ["mapping", "sendfile"] * 3:
            follower = subprocess.Popen([*command, method], stdout=subprocess.PIPE)
            followers.append(stack.enter_context(follower))
            stack.callback(follower.kill)
            follower.stdout.readline()
        with open(paths[0], "ab", 0) as file:
            for _ in range(record_count):
                assert file.write(record) == len(record)
                time.sleep(0.05)
        assert [follower.wait(60) for follower in followers] == [0] * len(followers)


@pytest.mark.parametrize("is_local", [True, False], ids=["local", "remote"])
def test_sendfile_succeeds_after_finished_truncation(paths, remote_writer, is_local):
    with open(paths[0], "r+b", 0) as file:
        file.write(b"a" * 2000)
        (file if is_local else remote_writer).truncate(1000)
        assert read_with_sendfile(file, 4000) == b"a" * 1000


@pytest.mark.parametrize("is_local", [True, False], ids=["local", "remote"])
def test_sendfile_succeeds_after_truncation_beside_blocked_writer(paths, remote_writer, tmp_path, is_local):
    os.mkfifo(tmp_path / "fifo")
    command = [sys.executable, "-c", BLOCKED_WRITER_SOURCE, paths[0], tmp_path / "fifo"]
    with open(paths[0], "r+b", 0) as file, subprocess.Popen(command, stdout=subprocess.PIPE) as writer:
        assert writer.stdout.readline()
        try:
            wait_until(lambda: "State:\tD" in Path(f"/proc/{writer.pid}/status").read_text())
            (file if is_local else remote_writer).truncate(1000)
            assert read_with_sendfile(file, 4000) == b"a" * 1000
        finally:
            (tmp_path / "fifo").write_bytes(b"")


@pytest.mark.parametrize("reader_count", [1, 2])
def test_copy_between_descriptors_of_a_file_ends_at_the_end_of_its_source(paths, remote_writer, reader_count):
    remote_writer.write(b"a" * 1000)
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(paths[0], mode, 0)) for mode in ["r+b"] + ["rb"] * reader_count]
        assert os.copy_file_range(files[1].fileno(), files[0].fileno(), 4000, 900, 5000) == 100
    assert paths[1].read_bytes() == b"a" * 1000 + bytes(4000) + b"a" * 100


@pytest.mark.parametrize("destination_offset", [
    pytest.param(1000, id="EINVAL", marks=pytest.mark.xfail(
        reason="WRONG42: the kernel checks the range against the unbounded size", strict=False)),
    pytest.param(5000, id="EINTR"),
])
def test_first_copy_within_a_file_accepts_length_past_the_end(paths, remote_writer, destination_offset):
    remote_writer.write(b"a" * 1000)
    with open(paths[0], "r+b", 0) as file, open(paths[0], "rb", 0):
        offsets = [ctypes.byref(ctypes.c_int64(offset)) for offset in (0, destination_offset)]
        count = ctypes.CDLL(None, use_errno=True).copy_file_range(
            file.fileno(), offsets[0], file.fileno(), offsets[1], ctypes.c_size_t(4000), 0)
        assert count == 1000, os.strerror(ctypes.get_errno())


@pytest.mark.parametrize("size", [1000, 128 << 10, 200_000])
def test_copy_within_a_file_beside_a_mappable_descriptor_ends_at_the_end_of_its_source(
    paths, remote_writer, size
):
    data, length = os.urandom(size), 1 << 20
    remote_writer.write(data)
    with open(paths[0], "r+b", 0) as file, open(paths[0], "r+b", 0):
        offsets = [ctypes.c_int64(offset) for offset in (0, length)]
        count = ctypes.CDLL(None, use_errno=True).copy_file_range(
            file.fileno(), ctypes.byref(offsets[0]), file.fileno(), ctypes.byref(offsets[1]),
            ctypes.c_size_t(length), 0)
        assert count == size, os.strerror(ctypes.get_errno())
        assert [offset.value for offset in offsets] == [size, length + size]
        assert os.pwrite(file.fileno(), b"++", length + size) == 2
    assert paths[1].read_bytes() == data.ljust(length, b"\0") + data + b"++"
