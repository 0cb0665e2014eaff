"""Segments that leave full servers, on real processes."""
import errno
import os
import random
import sys
from collections.abc import Callable

import pytest
from conftest import BINARY, REPOSITORY, Cluster

os.environ.setdefault("FAIRFS_LIBRARY", str(BINARY.parents[1] / "lib/libfairfs.so"))
sys.path.insert(0, str(REPOSITORY / "python"))
import fairfs  # noqa: E402

MIB = 1 << 20


def test_placed_file_grows_after_two_servers_fill(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster("--servers", 8, "--disk-size", "128MiB")
    data = random.Random(1).randbytes(50 * MIB)
    first_size = 2 * MIB + 1000  # Ends inside a stripe unit, which cannot move.
    cluster.run("mkdir", "/narrow")
    cluster.run("layout", "set", "/narrow", "--servers", "0,1")
    with fairfs.Client(cluster.config_path) as client, client.open("/wide", "w") as wide_file:
        wide_file.write(data[:first_size])
        with client.open("/narrow/filler", "w") as filler, pytest.raises(OSError) as failure:
            for _ in range(128):
                filler.write(data[:MIB])
        assert failure.value.errno == errno.ENOSPC
        wide_file.write(data[first_size:])

    cluster.control("restart", "--server", "all")
    with fairfs.Client(cluster.config_path) as client, client.open("/wide", "r") as wide_file:
        assert wide_file.read() == data
    cluster.run("fsck")
