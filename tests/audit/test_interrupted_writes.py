"""A large write stalls because of its disks, and its process is paused or killed."""
import contextlib
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from audit import REPOSITORY
from audit_faults import wait_for_recovery
from read_paths import READ_PATHS, find_mount_process
from test_scenarios import MIB
from harness.disks import set_slow_factor
from harness.local_cluster import LocalCluster
from harness.waiting import wait_until

SERVER_COUNT = 4
INITIAL_SIZE = 4 * MIB
WRITE_SIZE = 24 * MIB
FINAL_SIZE = INITIAL_SIZE + WRITE_SIZE
# The first write opens the connections, so that the second starts at once.
WRITER_SOURCE = f"""
import sys
if sys.argv[1].endswith(".toml"):
    import fairfs
    file = fairfs.Client(sys.argv[1]).open(sys.argv[2], "r+")
else:
    file = open(sys.argv[1] + sys.argv[2], "r+b", 0)
file.write(b"x" * {INITIAL_SIZE})
print(flush=True)
input()
data = b"x" * {WRITE_SIZE}
print(flush=True)
file.write(data)
input()
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    cluster = LocalCluster(tmp_path_factory.mktemp("interrupted") / "cluster")
    cluster.control("up", "--servers", SERVER_COUNT, "--disk-size", "256MiB", "--disk-model")
    yield cluster
    cluster.destroy()


@pytest.fixture
def roots(cluster: LocalCluster, tmp_path: Path) -> Iterator[list[Path]]:
    """The writer's mount and a reader's."""
    wait_for_recovery(cluster)
    roots = [tmp_path / "writer", tmp_path / "reader"]
    with contextlib.ExitStack() as cleanup:
        for root in roots:
            root.mkdir()
            cluster.run("mount", root)
            cleanup.callback(cluster.run, "umount", "--force", root, check=False)
        yield roots


@pytest.fixture
def name(roots: list[Path], tmp_path: Path) -> str:
    (roots[0] / tmp_path.name).write_bytes(b"x" * INITIAL_SIZE)
    return tmp_path.name


@contextlib.contextmanager
def start_writer(interface: Path, name: str) -> Iterator[subprocess.Popen[bytes]]:
    """`interface` is the root of a mount, or the cluster file for the library."""
    with subprocess.Popen(
        [sys.executable, "-c", WRITER_SOURCE, interface, f"/{name}"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        bufsize=0,
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python"), "FAIRFS_JOB": "writer"},
    ) as writer:
        try:
            assert writer.stdout and writer.stdout.readline()
            yield writer
        finally:
            writer.kill()


def start_write(writer: subprocess.Popen[bytes]) -> None:
    assert writer.stdin and writer.stdout
    writer.stdin.write(b"\n")
    assert writer.stdout.readline()
    time.sleep(0.3)


def read_sequentially(descriptor: int) -> bytes:
    """Read in the pattern that makes a mount cache the file."""
    pieces: list[bytes] = []
    while piece := os.pread(descriptor, MIB // 4, sum(map(len, pieces))):
        pieces.append(piece)
    return b"".join(pieces)


@contextlib.contextmanager
def slow_down_disks(cluster: LocalCluster, factor: float) -> Iterator[None]:
    for server in range(SERVER_COUNT):
        set_slow_factor(cluster, server, factor)
    try:
        yield
    finally:
        for server in range(SERVER_COUNT):
            set_slow_factor(cluster, server, 1)


@pytest.mark.parametrize("victim", ["application", "mount", "library"])
def test_mounts_agree_after_a_writer_is_killed(
    cluster: LocalCluster, roots: list[Path], name: str, victim: str
) -> None:
    interface = cluster.directory / "cluster.toml" if victim == "library" else roots[0]
    with (roots[1] / name).open("rb", 0) as reader, start_writer(interface, name) as writer:
        with slow_down_disks(cluster, 80):
            start_write(writer)
            os.kill(find_mount_process(roots[0]) if victim == "mount" else writer.pid, signal.SIGKILL)
            writer.kill()
            writer.wait()
            time.sleep(3 if victim == "mount" else 0)  # Its leases expire.
            # The mount takes the lease while the disks still have pieces of the write in their queues.
            READ_PATHS["lseek"](reader.fileno(), 0, 0)

        def read_from_servers() -> bytes:
            cluster.run("get", f"/{name}", copy := roots[1].with_name("copy"))
            return copy.read_bytes()

        def check_reads() -> bool:
            expected = read_from_servers()
            is_read_current = read_sequentially(reader.fileno()) == expected
            are_pages_current = READ_PATHS["sendfile"](reader.fileno(), 0, FINAL_SIZE) == expected
            if read_from_servers() != expected:
                return False
            assert is_read_current
            return are_pages_current

        time.sleep(1)
        wait_until(check_reads)


def test_follower_sees_no_zeros_while_the_mount_of_the_writer_is_paused(
    cluster: LocalCluster, roots: list[Path], name: str
) -> None:
    """The pieces for a paused server are lost in its failover, and only the writer can send them again."""
    pid = find_mount_process(roots[0])
    with (roots[1] / name).open("rb", 0) as reader, start_writer(roots[0], name) as writer:
        with ThreadPoolExecutor() as executor, cluster.pause("storage-0"):
            start_write(writer)
            os.kill(pid, signal.SIGSTOP)
            try:
                read = executor.submit(os.pread, reader.fileno(), FINAL_SIZE, 0)
                time.sleep(6)  # Longer than the failover and the leases of the writer.
            finally:
                os.kill(pid, signal.SIGCONT)
        assert read.result().count(0) == 0
        wait_until(lambda: read_sequentially(reader.fileno()) == b"x" * FINAL_SIZE)
