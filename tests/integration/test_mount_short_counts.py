"""Calls on a mount that can do only part of their work return how much they have done."""
import contextlib
import errno
import os

import pytest
from conftest import wait_until
from mount_support import mount_cluster

MIB = 1 << 20


@pytest.mark.parametrize("record_length", [200, 900_000])
def test_append_on_full_disks_returns_the_length_that_it_has_written(start_cluster, record_length):
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    with mount_cluster(cluster, cluster.directory / "a") as directory:
        with open(directory / "log", "ab", 0) as log, open(directory / "filler", "wb", 0) as filler:
            expected = b"a" * (MIB - 100)
            assert log.write(expected) == len(expected)
            with pytest.raises(OSError) as failure:
                while True:
                    filler.write(b"f" * MIB)
            assert failure.value.errno == errno.ENOSPC
            with pytest.raises(OSError) as failure:
                while True:
                    expected += b"b" * log.write(b"b" * record_length)
            assert failure.value.errno == errno.ENOSPC
            assert os.fstat(log.fileno()).st_size == len(expected)
            filler.truncate(0)

            def append_last_byte():
                with contextlib.suppress(OSError):
                    return log.write(b"c") == 1

            wait_until(append_last_byte)
        assert (directory / "log").read_bytes() == expected + b"c"


def test_copy_within_a_file_ends_at_the_end_of_its_source(start_cluster):
    """With eight writers on another mount, the kernel has no size with which to shorten the copy."""
    cluster = start_cluster("--servers", 2)
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(mount_cluster(cluster, cluster.directory / name)) for name in "ab"]
        writers = [stack.enter_context(open(mounts[0] / "f", "w+b", 0)) for _ in range(8)]
        writers[0].write(b"a" * 1000)
        descriptor = stack.enter_context(open(mounts[1] / "f", "r+b", 0)).fileno()
        assert os.copy_file_range(descriptor, descriptor, 4000, 900, 5000) == 100
        assert os.fstat(descriptor).st_size == 5100
