"""Fixtures that run the fairfs program named by FAIRFS_BINARY (default build/bin/fairfs)."""
import os
import shutil
import socket
import subprocess
import time
import tomllib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from mount_support import mount_roots, mounts  # noqa: F401 (fixtures)
from package_support import package_directory  # noqa: F401 (fixture)

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("FAIRFS_BINARY", REPOSITORY / "build/bin/fairfs")).resolve()
COMMAND_TIMEOUT_S = 300
# The tests of these files share no fixture or port, and take too long for one worker.
PARALLEL_FILE_NAMES = {"test_consensus.py", "test_restore.py"}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Make one worker run all tests of each file that is not in PARALLEL_FILE_NAMES."""
    for item in items:
        if item.path.name not in PARALLEL_FILE_NAMES:
            item.add_marker(pytest.mark.xdist_group(item.path.stem))


def run_fairfs(*arguments: object, check: bool = True, **options: Any) -> subprocess.CompletedProcess[str]:
    """Run the program and capture its output. If `check` is set, a nonzero exit status fails the test."""
    result = subprocess.run(
        [str(BINARY), *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
        **options,
    )
    assert not check or result.returncode == 0, f"{result.args} failed:\n{result.stdout}{result.stderr}"
    return result


class KnownBugError(AssertionError):
    """The symptom of an open bug. As `raises` of an xfail mark, it lets any other error fail the test."""


def check_result(actual: object, expected: object, is_known_bug: bool) -> None:
    """Assert that `actual` equals `expected`. A mismatch raises KnownBugError if `is_known_bug` is set."""
    if actual != expected:
        raise (KnownBugError if is_known_bug else AssertionError)(f"expected {expected!r}, got {actual!r}")


def wait_until(condition: Callable[[], object], timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {timeout_s} s"
        time.sleep(0.05)


def wait_until_repeatable(attempt: Callable[[], bool]) -> None:
    """Wait for three consecutive successes of an `attempt` that the expiry of a lease can make fail."""
    wait_until(lambda: all(attempt() for _ in range(3)))


def find_free_port(host: str) -> int:
    """Return a free port below the ephemeral range, where no outgoing connection can take it."""
    for port in range(20_000, 32_768):
        try:
            with socket.socket() as probe:
                probe.bind((host, port))
            return port
        except OSError:
            continue
    raise AssertionError(f"{host} has no free port")


def list_processes(text: object) -> list[int]:
    """Return the pids of the live processes whose command line contains `text`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if str(text).encode() in path.read_bytes():
                pids.append(int(path.parent.name))
        except OSError:
            continue  # The process has exited.
    return pids


class Cluster:
    """A local cluster in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.config_path = directory / "cluster.toml"
        self.environment = {**os.environ, "FAIRFS_CONFIG": str(self.config_path)}

    def run(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Run a fairfs command against this cluster."""
        return run_fairfs(*arguments, env=self.environment, **options)

    def control(self, action: str, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Run `fairfs cluster ACTION` on this cluster."""
        return run_fairfs("cluster", action, "--dir", self.directory, *arguments, **options)

    def load_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def get_pid(self, daemon_name: str) -> int:
        """Return the last pid of a daemon such as "storage-0"."""
        return int((self.directory / "run" / f"{daemon_name}.pid").read_text().split()[0])

    def destroy(self) -> None:
        """Stop the cluster and remove everything but its logs."""
        self.control("down", check=False)
        for path in self.directory.glob("*-[0-9]*"):
            shutil.rmtree(path, ignore_errors=True)


@pytest.fixture
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    """Return a function that starts a private cluster with the given arguments of `cluster up`."""
    clusters: list[Cluster] = []

    def start(*arguments: object) -> Cluster:
        cluster = Cluster(tmp_path_factory.mktemp("cluster"))
        clusters.append(cluster)
        cluster.control("up", *arguments)
        return cluster

    yield start
    for cluster in clusters:
        cluster.destroy()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """A cluster of four storage servers that the tests of one module share."""
    shared_cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    shared_cluster.control("up", "--servers", 4)
    yield shared_cluster
    shared_cluster.destroy()
