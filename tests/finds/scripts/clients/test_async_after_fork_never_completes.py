"""After fork, fairfs_write_async returns 0, writes nothing, and never runs its completion.

With --control, the child connects again.
"""
import subprocess
import sys

from cluster_support import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    command = [cluster.compile_program("async_after_fork.c"), *(["reconnect"] if IS_CONTROL else [])]
    error, completion_count = map(
        int, subprocess.run(command, check=True, capture_output=True, timeout=60).stdout.split()
    )
name = f"completions 6 s after a call with a timeout of 2 s that returned {error}"
sys.exit(report_result(name, int(error == 0), completion_count))
