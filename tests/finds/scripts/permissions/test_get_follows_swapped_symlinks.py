"""Root's `get -r` of a user's tree follows symlinks that the user puts in place during the copy.

Local side: the destination lies in alice's directory. She replaces a new directory with a symlink, and the
final chmod gives a file of root the mode that alice has chosen for her remote directory. Remote side: alice
replaces a directory of her tree with a symlink, and the copy exposes bob's private file. With --control,
alice replaces nothing.
"""
import ctypes
import os
import stat
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, UserProcess, call_as, make_home

AT_FDCWD, RENAME_EXCHANGE = -100, 2
ATTEMPT_COUNT = 40


def check_local_side(cluster, mount_point):
    root_file = cluster.directory / "file_of_root"
    root_file.write_text("private")
    root_file.chmod(0o600)
    local_home = make_home(cluster.local_directory, "alice", ALICE_UID)
    tree = make_home(mount_point, "tree", ALICE_UID)
    make_home(tree, "empty", ALICE_UID, 0o4777)
    call_as(ALICE_UID, (tree / "data").write_bytes, b"x" * (200 << 20))

    def replace_destination():
        while not (local_home / "empty").exists():
            time.sleep(0.001)
        if not IS_CONTROL:
            os.rmdir(local_home / "empty")
            os.symlink(root_file, local_home / "empty")

    alice_process = UserProcess(ALICE_UID, replace_destination, timeout_s=60)
    result = cluster.run("get", "-r", "/tree/.", local_home, check=False)
    alice_process.wait_for_outcome()
    mode = stat.S_IMODE(root_file.stat().st_mode)
    print(
        f"local side: expected mode 0600 of root's file, got {mode:04o} (exit"
        f" {result.returncode} {result.stderr})"
    )
    return mode != 0o600


def check_remote_side(cluster, mount_point):
    alice_home = make_home(mount_point, "alice", ALICE_UID, 0o755)
    bob_home = make_home(mount_point, "bob", BOB_UID, 0o700)
    call_as(BOB_UID, (bob_home / "notes").write_text, "secret of bob")

    def prepare_tree():
        (alice_home / "results").mkdir()
        (alice_home / "results/notes").write_text("data of alice")
        os.symlink("../bob", alice_home / "other")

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
        copy = cluster.local_directory / f"copy{index}"
        cluster.run("get", "-r", "/alice", copy, check=False)
        texts = [call_as(ALICE_UID, (copy / name / "notes").read_text) for name in ("results", "other")]
        leak_count += "secret of bob" in texts
    alice_process.wait_for_outcome()
    print("alice reads /bob/notes directly:", call_as(ALICE_UID, (bob_home / "notes").read_text))
    print(f"remote side: expected bob's file in no copy; alice reads it in {leak_count} of {ATTEMPT_COUNT}")
    return leak_count != 0


def main():
    with SharedCluster() as cluster:
        mount_point = cluster.mount()
        return report_verdict(
            any([check_local_side(cluster, mount_point), check_remote_side(cluster, mount_point)])
        )


sys.exit(main())
