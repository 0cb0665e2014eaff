"""Cached data and sizes of a mount when a call is overtaken by another call or by the end of a lease."""
import contextlib
import os
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from conftest import REPOSITORY, Cluster
from mount_support import mount_cluster, pause_processes, run_shell

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import find_mount_process  # noqa: E402

MIB = 1 << 20


@pytest.fixture(scope="module")
def third_root(cluster: Cluster) -> Iterator[Path]:
    with mount_cluster(cluster, cluster.directory / "c") as root:
        yield root


@contextlib.contextmanager
def pause_lease_holder(root: Path, path: Path) -> Iterator[None]:
    """Delay the replies to changes of `path`, by pausing the mount `root` while it has the contents lease."""
    with open(root / path.parent.name / path.name, "rb", 0) as file:
        file.seek(0, os.SEEK_END)
        path.chmod(0o664)  # Ends the inode lease, whose notice would also delay lookups.
        time.sleep(1.5)
        with pause_processes(find_mount_process(root)):
            yield


def test_data_cached_after_open_ends_with_last_close(mounts: list[Path]) -> None:
    """Version 2 is read while its inode gets no lease, so no handle is kept with the data."""
    for number, delay_s in [(1, 1.5), (2, 0), (3, 1.5)]:
        data = str(number) * (MIB + number)
        (mounts[0] / "f").write_text(data)
        time.sleep(delay_s)
        output = run_shell("cat f", mounts[1])
        assert (set(output), len(output)) == (set(data), len(data))
        time.sleep(1.5 - delay_s)


def test_open_that_is_overtaken_by_close_follows_later_writes(mounts: list[Path], third_root: Path) -> None:
    (mounts[1] / "f").write_bytes(b"old")
    with ThreadPoolExecutor() as pool, pause_lease_holder(third_root, mounts[1] / "f"):
        pending_open = pool.submit(open, mounts[0] / "f", "r+b", 0)
        time.sleep(0.2)
        os.close(os.open(mounts[0] / "f", os.O_RDONLY))
        time.sleep(0.3)
    with pending_open.result() as file:
        time.sleep(2)  # The next poll carries the release.
        with open(mounts[1] / "f", "r+b", 0) as writer:
            writer.write(b"newer")
        assert file.seek(0, os.SEEK_END) == 5
