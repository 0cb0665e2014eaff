"""If fairfs_close times out and the client is then disconnected, an accepted write's completion never runs.

The storage servers are paused for about 1 s. With --control, they are not.
"""
import contextlib
import subprocess
import sys

from cluster_support import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    program = cluster.compile_program("close_drops_completion.c")
    process = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    process.stdout.readline()
    with contextlib.nullcontext() if IS_CONTROL else cluster.pause_daemons("storage-*"):
        process.stdin.write("\n")
        process.stdout.readline()
    error, completion_count = map(int, process.communicate("\n", timeout=60)[0].split())
name = f"completions 10 s after a write with a timeout of 5 s; fairfs_close returned {error}"
sys.exit(report_result(name, 1, completion_count))
