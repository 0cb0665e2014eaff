"""The fixture that builds the packages."""
import fcntl
import subprocess
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).resolve().parents[2]


@pytest.fixture(scope="session")
def package_directory(tmp_path_factory):
    """The output of scripts/package.sh."""
    directory = tmp_path_factory.mktemp("dist")
    with (REPOSITORY / "build/package.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Other pytest workers use the same build directory.
        subprocess.run([REPOSITORY / "scripts/package.sh", directory], check=True)
    return directory
