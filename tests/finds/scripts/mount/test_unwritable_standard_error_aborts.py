"""Commands abort if standard error is closed or full, and `put -r` then leaves `.part` files.

With --control, standard error is /dev/null.
"""
import os
import subprocess

from harness.build import PROGRAM
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

is_bug_shown = False
with LocalCluster() as cluster:
    local = cluster.directory / "local"
    local.mkdir()
    for index in range(20):
        (local / str(index)).write_bytes(b"x")
    os.mkfifo(local / "fifo")
    for redirection in ["2>/dev/null"] if IS_CONTROL else ["2>&-", "2>/dev/full"]:
        for expected, arguments in [(1, ["ls", "/missing"]), (0, ["put", "-r", f"{local}/.", "/copy"])]:
            status = subprocess.call(["sh", "-c", f'exec "$@" {redirection}', "sh", PROGRAM, *arguments],
                                     env=cluster.environment, cwd=cluster.directory, timeout=60)
            print(f"{arguments[0]} {redirection}: expected exit status {expected}, got {status}")
            is_bug_shown |= status < 0
exit_with_verdict(is_bug_shown)
