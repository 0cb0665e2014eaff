"""What a mount's descriptors do after its session has expired."""
import contextlib
import errno
import fcntl
import os

import pytest

from conftest import list_processes
from mount_support import mount_cluster, pause_processes


def test_descriptor_that_lost_its_lock_fails_until_it_locks_again(start_cluster):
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
        fcntl.lockf(writer, fcntl.LOCK_EX)
        os.pwrite(writer, b"N", 0)
        assert os.pread(next_writer, 3, 0) == b"New"
