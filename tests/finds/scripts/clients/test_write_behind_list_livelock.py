"""With write-behind, a list of 1,048,576 extents (8 MiB of data) never completes on a healthy cluster.

The client needs about 2.5 GiB of memory. With --control, the same list is written without write-behind.
"""
import subprocess
import sys
from pathlib import Path

from harness.build import compile_client
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

EXTENT_COUNT = 1 << 20
TIMEOUT_MS = 150_000

with LocalCluster(server_count=4) as cluster:
    arguments = [EXTENT_COUNT, 0 if IS_CONTROL else 16 << 20, TIMEOUT_MS]
    command = [
        compile_client(Path(__file__).with_name("large_list.c"), cluster.directory),
        *map(str, arguments),
    ]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=270).stdout
    written_count = cluster.run("get", "/column", "-", text=False).stdout.count(b"12345678")
expected = ("success", EXTENT_COUNT)
sys.exit(
    report_difference("(result of the sync, extents in the file)", expected, (output.strip(), written_count))
)
