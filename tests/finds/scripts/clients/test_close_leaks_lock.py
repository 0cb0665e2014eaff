"""A close that is cancelled, or that times out while the metadata servers restart, never releases its locks.

With --control, the close has no cancellation and the metadata servers keep running.
"""
import subprocess
import sys

from cluster_support import IS_CONTROL, report_result, start_cluster

with start_cluster() as cluster:
    program = cluster.compile_program("close_leaks_lock.c")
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
            cluster.run_cluster_command("kill", "--metadata", "all")
        process.stdin.write("\n")
        process.stdout.readline()
        cluster.run_cluster_command("up")
        process.stdin.write("\n")
    failures = [
        report_result(
            f"another client's lock after the close ({mode})",
            "granted",
            process.communicate(timeout=90)[0].strip(),
        )
        for mode, process in processes.items()
    ]
sys.exit(any(failures))
