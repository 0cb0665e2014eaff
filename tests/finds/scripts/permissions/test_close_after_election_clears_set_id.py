"""After an election, the `close` of an earlier write clears set-id bits and changes the modification time.

With --control, the leader is not killed.
"""
import json
import os
import signal
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, UserProcess, make_home
from harness.waiting import wait_until


def compare_attributes(first, second, local):
    with open(first / "file", "wb", 0) as file:
        file.write(b"old")
        time.sleep(0.5)
        (second / "file").write_bytes(b"new")
        (second / "file").chmod(0o2755)
        before = (second / "file").stat()
        (local / "ready").touch()
        wait_until((local / "elected").exists)
    after = (second / "file").stat()
    print(f"expected mode {before.st_mode:o} and mtime {before.st_mtime}")
    print(f"got mode {after.st_mode:o} and mtime {after.st_mtime}")
    return after.st_mode != before.st_mode


with SharedCluster() as cluster:
    first, second = make_home(cluster.mount("first"), "a", ALICE_UID), cluster.mount("second") / "a"
    user_process = UserProcess(ALICE_UID, compare_attributes, first, second, cluster.local_directory)
    wait_until((cluster.local_directory / "ready").exists)
    if not IS_CONTROL:
        servers = json.loads(cluster.run("status", "--json").stdout)["metadata_servers"]
        index = [server["is_leader"] for server in servers].index(True)
        pid_path = sorted((cluster.directory / "run").glob("metadata*.pid"))[index]
        os.kill(int(pid_path.read_text().split()[0]), signal.SIGKILL)
    time.sleep(5)
    (cluster.local_directory / "elected").touch()
    is_bug_shown = user_process.wait_for_outcome()
sys.exit(report_verdict(is_bug_shown))
