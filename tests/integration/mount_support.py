"""Fixtures and helpers for tests that use mounts."""
import os
import subprocess
import sys
import textwrap
from typing import Any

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


def start_orphan_python(
    source: str, *arguments: object, prints_exit_status: bool = False, **options: Any
) -> "subprocess.Popen[str]":
    """As start_python, but `source` runs in a process that does not descend from this one and so does not
    depend on its locks. The exit status is not that of `source`; with `prints_exit_status`, the last line of
    the output is."""
    prefix = "parent_id = os.getpid()\nif os.fork(): os._exit(0)\nwhile os.getppid() == parent_id: pass\n"
    if prints_exit_status:
        prefix += "if os.fork(): print(os.waitstatus_to_exitcode(os.wait()[1]), flush=True); os._exit(0)\n"
    process: subprocess.Popen[str] = start_python(prefix + textwrap.dedent(source), *arguments, **options)
    return process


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
