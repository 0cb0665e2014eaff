"""What a mount's descriptors do after its session has expired."""
import contextlib
import errno
import fcntl
import mmap
import os

import pytest

from conftest import list_processes
from mount_support import mount_cluster, pause_processes


def test_descriptor_that_lost_its_lock_fails_until_it_unlocks(start_cluster):
    cluster = start_cluster("--servers", 2)
    with contextlib.ExitStack() as stack:
        paused, other = (
            stack.enter_context(mount_cluster(cluster, cluster.directory / name))
            for name in ("paused", "other")
        )
        for name in ("written", "read"):
            (other / name).write_bytes(b"old")
        writer, unlocked, reader, next_writer = (
            stack.enter_context(open(path, mode, 0)).fileno()
            for path, mode in [
                (paused / "written", "r+b"),
                (paused / "written", "rb"),
                (paused / "read", "rb"),
                (other / "written", "r+b"),
            ]
        )
        fcntl.lockf(writer, fcntl.LOCK_EX)
        fcntl.flock(reader, fcntl.LOCK_SH)
        assert os.pread(reader, 3, 0) == b"old"
        with pause_processes(*list_processes(paused)):
            fcntl.lockf(next_writer, fcntl.LOCK_EX)
            os.pwrite(next_writer, b"new", 0)
        for call in (lambda: os.pwrite(writer, b"bad", 0), lambda: os.pread(reader, 3, 0)):
            with pytest.raises(OSError) as raised:
                call()
            assert raised.value.errno == errno.EIO
        assert os.pread(unlocked, 3, 0) == b"new"
        fcntl.lockf(next_writer, fcntl.LOCK_UN)
        with pytest.raises(OSError) as raised:
            fcntl.lockf(writer, fcntl.LOCK_EX)
        assert raised.value.errno == errno.EIO
        fcntl.lockf(writer, fcntl.LOCK_UN)
        fcntl.lockf(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"N", 0)
        assert os.pread(next_writer, 3, 0) == b"New"


@pytest.fixture(scope="module")
def descriptors_after_lock_loss(cluster):
    """For each of three files: the descriptor whose lock is lost, and another descriptor of this process."""
    with contextlib.ExitStack() as stack:
        paused, other = (
            stack.enter_context(mount_cluster(cluster, cluster.directory / name))
            for name in ("paused", "other")
        )
        descriptors = {}
        for name in ("written", "truncated", "mapped"):
            (other / name).write_bytes(b"old")
            descriptors[name] = [
                stack.enter_context(open(paused / name, "r+b", 0)).fileno() for _ in range(2)
            ]
            fcntl.lockf(descriptors[name][0], fcntl.LOCK_EX)
        with pause_processes(*list_processes(paused)):
            for name in descriptors:
                with open(other / name, "r+b", 0) as next_holder:
                    fcntl.lockf(next_holder, fcntl.LOCK_EX)
                    next_holder.write(b"new")
        yield descriptors


def test_lost_lock_fails_write_through_second_descriptor(descriptors_after_lock_loss):
    locked, second = descriptors_after_lock_loss["written"]
    with pytest.raises(OSError) as raised:
        os.pwrite(second, b"bad", 0)
    assert raised.value.errno == errno.EIO
    fcntl.lockf(locked, fcntl.LOCK_UN)
    fcntl.lockf(locked, fcntl.LOCK_EX)
    os.pwrite(second, b"N", 0)
    assert os.pread(second, 3, 0) == b"New"


def test_lost_lock_keeps_stores_through_mapping_of_second_descriptor(descriptors_after_lock_loss):
    locked, second = descriptors_after_lock_loss["mapped"]
    assert os.pread(second, 3, 0) == b"new"
    with mmap.mmap(second, 3) as mapping:
        assert mapping[:] == b"new"
        # The kernel writes pages back through the descriptor that was mapped last.
        with mmap.mmap(locked, 3):
            mapping[:1] = b"N"
            mapping.flush()
    assert os.pread(second, 3, 0) == b"New"


@pytest.mark.xfail(strict=True, reason="LOSS21: only a write checks the locks of other descriptors")
def test_lost_lock_fails_truncation_through_second_descriptor(descriptors_after_lock_loss):
    with pytest.raises(OSError):
        os.ftruncate(descriptors_after_lock_loss["truncated"][1], 0)
