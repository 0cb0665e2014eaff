"""After an election, the `close` of an earlier write clears set-id bits and changes the modification time.

With --control, the leader is not killed.
"""
import json
import os
import signal
import sys
import time

from site_support import ALICE_UID, IS_CONTROL, Site, make_home, report_result, start_as, wait_until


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


with Site() as site:
    first, second = make_home(site.mount("first"), "a", ALICE_UID), site.mount("second") / "a"
    wait_for_outcome = start_as(ALICE_UID, compare_attributes, first, second, site.local_directory)
    wait_until((site.local_directory / "ready").exists)
    if not IS_CONTROL:
        servers = json.loads(site.run("status", "--json").stdout)["metadata_servers"]
        index = [server["is_leader"] for server in servers].index(True)
        pid_path = sorted((site.directory / "run").glob("metadata*.pid"))[index]
        os.kill(int(pid_path.read_text().split()[0]), signal.SIGKILL)
    time.sleep(5)
    (site.local_directory / "elected").touch()
    is_bug_shown = wait_for_outcome()
sys.exit(report_result(is_bug_shown))
