"""fairfs client list | evict"""
import contextlib
import errno
import fcntl
import os
import socket

import pytest

from conftest import wait_until
from mount_support import mount_cluster


def test_eviction_ends_the_lock_of_a_running_mount(cluster, tmp_path):
    def list_lock_holders():
        rows = [line.split() for line in cluster.run("client", "list").stdout.splitlines()[1:]]
        return [row for row in rows if row[4] == "1" and row[-1] == "mount"]

    with contextlib.ExitStack() as stack:
        roots = [stack.enter_context(mount_cluster(cluster, tmp_path / name)) for name in "ab"]
        holder, waiter = (stack.enter_context(open(root / "file", "ab", 0)) for root in roots)
        fcntl.flock(holder, fcntl.LOCK_EX)
        wait_until(list_lock_holders)
        ((client_id, state, *_, process, _),) = list_lock_holders()
        assert (state, process.split(":")[0]) == ("active", socket.gethostname())
        cluster.run("client", "evict", client_id)
        fcntl.flock(waiter, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(OSError) as raised:
            os.write(holder.fileno(), b"old holder")
        assert raised.value.errno == errno.EIO
        fcntl.flock(holder, fcntl.LOCK_UN)
        assert os.write(holder.fileno(), b"unlocked") == 8


@pytest.mark.parametrize("client_id, message", [("7", "7 has no session"), ("node7", "not an integer")])
def test_eviction_names_a_wrong_id(cluster, client_id, message):
    result = cluster.run("client", "evict", client_id, check=False)
    assert result.returncode == 1 and message in result.stderr
