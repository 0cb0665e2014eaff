"""Fixtures that run the fairfs program named by FAIRFS_BINARY (default build/bin/fairfs)."""
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest
from harness.build import PROGRAM, SOURCE_DIRECTORY
from harness.local_cluster import LocalCluster as Cluster
from harness.ordering import get_start_rank
from harness.processes import list_processes, run_program  # noqa: F401 (tests import it)
from harness.waiting import wait_until
from mount_support import mount_roots, mounts  # noqa: F401 (fixtures)
from package_support import package_directory  # noqa: F401 (fixture)

REPOSITORY = SOURCE_DIRECTORY
BINARY = Path(PROGRAM).resolve()
COMMAND_TIMEOUT_S = 300
# The tests of these files share no fixture or port, and take too long for one worker.
PARALLEL_FILE_NAMES = {"test_consensus.py", "test_restore.py"}
# Any other exception, such as a NameError, is a crash, which also fails a test that is expected to fail.
SYMPTOM_TYPES = (AssertionError, OSError, subprocess.SubprocessError, pytest.fail.Exception)


def get_work_unit_name(item: pytest.Item) -> str:
    """Return the xdist group of `item`, or else the name of its function."""
    mark = item.get_closest_marker("xdist_group")
    return mark.args[0] if mark else item.name.partition("[")[0]


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Narrow the xfail marks, give each file that is not in PARALLEL_FILE_NAMES to one worker, and sort."""
    for item in items:
        for mark in item.iter_markers("xfail"):
            mark.kwargs.setdefault("raises", SYMPTOM_TYPES)
        if item.path.name not in PARALLEL_FILE_NAMES and not item.get_closest_marker("xdist_group"):
            item.add_marker(pytest.mark.xdist_group(item.path.stem))
    items.sort(key=lambda item: get_start_rank(get_work_unit_name(item)))


def run_fairfs(*arguments: object, check: bool = True, **options: Any) -> subprocess.CompletedProcess[str]:
    """Run the program and capture its output. If `check` is set, a nonzero exit status fails the test."""
    return run_program([BINARY, *arguments], COMMAND_TIMEOUT_S, check, **options)


class KnownBugError(AssertionError):
    """The symptom of an open bug. As `raises` of an xfail mark, it lets any other error fail the test."""


def check_result(actual: object, expected: object, is_known_bug: bool) -> None:
    """Assert that `actual` equals `expected`. A mismatch raises KnownBugError if `is_known_bug` is set."""
    if actual != expected:
        raise (KnownBugError if is_known_bug else AssertionError)(f"expected {expected!r}, got {actual!r}")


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
