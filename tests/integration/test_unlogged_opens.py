"""Files that many clients read, which a mount then opens without log entries."""
import fcntl
import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import Cluster, run_fairfs, wait_until

NAMES = ("first", "removed", "rewritten", "locked")


def count_logged_handles(cluster: Cluster) -> int:
    return sum(int(line.split()[3]) for line in cluster.run("client", "list").stdout.splitlines()[1:])


def test_unlogged_handles_act_as_logged_ones(cluster: Cluster, mounts: list[Path], tmp_path: Path) -> None:
    source = tmp_path / "source"
    source.mkdir()
    for name in NAMES:
        (source / name).write_bytes(name.encode())
    remote = f"/{mounts[0].name}/shared"
    cluster.run("put", "-r", source, remote)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda index: cluster.run("get", "-r", remote, tmp_path / str(index)), range(64)))
    reader, other = (root / "shared" for root in mounts)
    files = {name: open(reader / name, "rb", 0) for name in NAMES}
    wait_until(lambda: count_logged_handles(cluster) == 1)

    with mmap.mmap(files["rewritten"].fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as pages:
        assert pages[:] == os.pread(files["rewritten"].fileno(), 20, 0) == b"rewritten"
        with open(other / "rewritten", "r+b", 0) as writer:
            writer.write(b"RE")
            assert pages[:] == os.pread(files["rewritten"].fileno(), 20, 0) == b"REwritten"
    fcntl.flock(files["locked"], fcntl.LOCK_EX)
    with open(other / "locked", "rb") as competitor, pytest.raises(BlockingIOError):
        fcntl.flock(competitor, fcntl.LOCK_EX | fcntl.LOCK_NB)

    # The deletion of a file that nobody has open shows that the recall has ended.
    run_fairfs("remount", mounts[0].parent)
    files.pop("first").close()
    file_count = cluster.get_status()["usage"]["file_count"]
    for name in ("removed", "first"):
        (other / name).unlink()
    wait_until(lambda: cluster.get_status()["usage"]["file_count"] < file_count)
    assert os.pread(files["removed"].fileno(), 20, 0) == b"removed"
    for file in files.values():
        file.close()
    wait_until(lambda: cluster.get_status()["usage"]["file_count"] == file_count - 2)
