"""Root's `put -r` of a user's local tree follows a symlink that the user swaps in, and publishes a private
local file.

With --control, alice exchanges nothing.
"""
import ctypes
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, UserProcess, call_as, make_home

AT_FDCWD, RENAME_EXCHANGE = -100, 2
ATTEMPT_COUNT = 40


def main():
    with SharedCluster() as cluster:
        mount_point = cluster.mount()
        alice_home = make_home(cluster.local_directory, "alice", ALICE_UID, 0o755)
        bob_home = make_home(cluster.local_directory, "bob", BOB_UID, 0o700)
        call_as(BOB_UID, (bob_home / "notes").write_text, "secret of bob")

        def prepare_tree():
            (alice_home / "results").mkdir()
            (alice_home / "results/notes").write_text("data of alice")
            os.symlink(bob_home, alice_home / "other")

        def exchange_entries():
            libc = ctypes.CDLL(None)
            while not IS_CONTROL:
                libc.renameat2(
                    AT_FDCWD,
                    bytes(alice_home / "results"),
                    AT_FDCWD,
                    bytes(alice_home / "other"),
                    RENAME_EXCHANGE,
                )

        call_as(ALICE_UID, prepare_tree)
        alice_process = UserProcess(ALICE_UID, exchange_entries, timeout_s=15)
        leak_count = 0
        for index in range(ATTEMPT_COUNT):
            cluster.run("put", "-r", alice_home, f"/copy{index}", check=False)
            paths = [mount_point / f"copy{index}" / name / "notes" for name in ("results", "other")]
            leak_count += "secret of bob" in [call_as(ALICE_UID, path.read_text) for path in paths]
        alice_process.wait_for_outcome()
        print(
            f"expected: bob's file is in no copy\ngot:      alice reads it in {leak_count} of {ATTEMPT_COUNT}"
        )
        return report_verdict(leak_count != 0)


sys.exit(main())
