"""Fixtures and helpers for tests that use mounts."""
import os
import subprocess
import sys
import textwrap

import pytest
from harness.processes import pause_processes  # noqa: F401 (tests import it)


def mount_cluster(cluster, directory, *arguments):
    return cluster.use_mount(directory, *arguments)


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


def open_as(uid, path):
    """Open `path` for reading and writing as the user `uid`, who needs no access to its ancestors."""
    directory = os.open(path.parent, os.O_PATH)
    os.seteuid(uid)
    try:
        return open(os.open(path.name, os.O_RDWR, dir_fd=directory), "r+b", 0)
    finally:
        os.seteuid(0)
        os.close(directory)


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
