"""Fixtures and helpers for tests that use mounts."""
import contextlib
import os
import signal
import subprocess
import sys
import textwrap
import time
from collections.abc import Iterator
from pathlib import Path

import pytest


@contextlib.contextmanager
def mount_cluster(cluster, directory, *arguments):
    directory.mkdir(exist_ok=True)
    cluster.run("mount", directory, *arguments)
    try:
        yield directory
    finally:
        cluster.run("umount", "--force", directory, check=False)


@pytest.fixture(scope="module")
def mount_roots(cluster):
    with mount_cluster(cluster, cluster.directory / "a") as first, mount_cluster(
        cluster, cluster.directory / "b"
    ) as second:
        yield first, second


@pytest.fixture
def mounts(mount_roots, tmp_path):
    """One new directory, as seen through two mounts."""
    (mount_roots[0] / tmp_path.name).mkdir()
    return [root / tmp_path.name for root in mount_roots]


def has_stopped_thread(pid: int) -> bool:
    try:
        return any("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):  # A thread has ended.
        return False


@contextlib.contextmanager
def pause_processes(*pids: int) -> Iterator[None]:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        # The other threads run until one has received the signal, which a thread in a FUSE call may never do.
        deadline = time.monotonic() + 2
        while not all(map(has_stopped_thread, pids)) and time.monotonic() < deadline:
            time.sleep(0.001)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def start_python(source, *arguments, **options):
    return subprocess.Popen(
        [sys.executable, "-c", "import os, sys\n" + textwrap.dedent(source), *map(str, arguments)],
        text=True,
        **options
    )


def run_shell(script, directory, **options):
    result = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", textwrap.dedent(script)],
        cwd=directory,
        capture_output=True,
        text=True,
        timeout=600,
        **options
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout
