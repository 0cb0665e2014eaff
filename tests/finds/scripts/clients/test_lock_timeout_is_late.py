"""A waiting fairfs_set_lock notices its timeout up to 100 ms late, not within 20 ms.

With --control, the call is a read from paused storage servers.
"""
import contextlib
import subprocess
import sys

from cluster_support import IS_CONTROL, report_result, start_cluster

import fairfs

with start_cluster() as cluster:
    command = [cluster.compile_program("lock_timeout_delay.c"), *(["read"] if IS_CONTROL else [])]
    with fairfs.Client().open("/file", "w") as file:
        file.write(b"data")
    with cluster.pause_daemons("storage-*") if IS_CONTROL else contextlib.nullcontext():
        median_delay_ms = int(subprocess.run(command, check=True, capture_output=True, timeout=120).stdout)
sys.exit(
    report_result(f"the median delay, {median_delay_ms} ms, is at most 20 ms", True, median_delay_ms <= 20)
)
