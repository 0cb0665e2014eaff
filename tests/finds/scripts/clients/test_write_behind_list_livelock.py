"""With write-behind, a list of 1,048,576 extents (8 MiB of data) never completes on a healthy cluster.

The client needs about 2.5 GiB of memory. With --control, the same list is written without write-behind.
"""
import subprocess
import sys

from cluster_support import IS_CONTROL, report_result, start_cluster

EXTENT_COUNT = 1 << 20
TIMEOUT_MS = 150_000

with start_cluster(server_count=4, disk_size="1GiB") as cluster:
    arguments = [EXTENT_COUNT, 0 if IS_CONTROL else 16 << 20, TIMEOUT_MS]
    command = [cluster.compile_program("large_list.c"), *map(str, arguments)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=270).stdout
    written_count = cluster.run_command("get", "/column", "-", text=False).stdout.count(b"12345678")
expected = ("success", EXTENT_COUNT)
sys.exit(
    report_result("(result of the sync, extents in the file)", expected, (output.strip(), written_count))
)
