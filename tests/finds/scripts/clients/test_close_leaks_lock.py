"""A close that is cancelled, or that times out while the metadata servers restart, never releases its locks.

With --control, the close has no cancellation and the metadata servers keep running.
"""
import subprocess
import sys
from pathlib import Path

from harness.build import compile_client
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

with LocalCluster(disk_size="512MiB") as cluster:
    program = compile_client(Path(__file__).with_name("close_leaks_lock.c"), cluster.directory)
    processes = {}
    for mode in ("timeout", "plain" if IS_CONTROL else "cancel"):
        process = subprocess.Popen(
            [program, mode], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        )
        processes[mode] = process
        if mode != "timeout":
            continue
        process.stdout.readline()
        if not IS_CONTROL:
            cluster.control("kill", "--metadata", "all")
        process.stdin.write("\n")
        process.stdout.readline()
        cluster.control("up")
        process.stdin.write("\n")
    failures = [
        report_difference(
            f"another client's lock after the close ({mode})",
            "granted",
            process.communicate(timeout=90)[0].strip(),
        )
        for mode, process in processes.items()
    ]
sys.exit(any(failures))
