"""A metadata server whose own file system is full."""
import os
import subprocess

import pytest
from conftest import BINARY

SCRIPT = """
cp -a metadata-0 saved
mount -t tmpfs -o size=256M tmpfs metadata-0
cp -a saved/. metadata-0
cat /dev/zero >metadata-0/filler 2>/dev/null
exec timeout 60 "$0" daemon metadata --index 0
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs requires root")
def test_server_on_a_full_disk_exits_with_the_reason(start_cluster):
    cluster = start_cluster("--servers", 2)
    cluster.control("down")
    result = subprocess.run(
        ["unshare", "--mount", "sh", "-c", SCRIPT, BINARY],
        cwd=cluster.directory,
        env=cluster.environment,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 1 and "No space left on device" in result.stderr, result.stderr
