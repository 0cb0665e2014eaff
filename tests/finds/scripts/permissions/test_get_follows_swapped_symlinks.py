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

from site_support import ALICE_UID, BOB_UID, IS_CONTROL, Site, call_as, make_home, report_result, start_as

AT_FDCWD, RENAME_EXCHANGE = -100, 2
ATTEMPT_COUNT = 40


def check_local_side(site, mount_point):
    root_file = site.directory / "file_of_root"
    root_file.write_text("private")
    root_file.chmod(0o600)
    local_home = make_home(site.local_directory, "alice", ALICE_UID)
    tree = make_home(mount_point, "tree", ALICE_UID)
    make_home(tree, "empty", ALICE_UID, 0o4777)
    call_as(ALICE_UID, (tree / "data").write_bytes, b"x" * (200 << 20))

    def replace_destination():
        while not (local_home / "empty").exists():
            time.sleep(0.001)
        if not IS_CONTROL:
            os.rmdir(local_home / "empty")
            os.symlink(root_file, local_home / "empty")

    wait_for_alice = start_as(ALICE_UID, replace_destination, timeout_s=60)
    result = site.run("get", "-r", "/tree/.", local_home, check=False)
    wait_for_alice()
    mode = stat.S_IMODE(root_file.stat().st_mode)
    print(
        f"local side: expected mode 0600 of root's file, got {mode:04o} (exit"
        f" {result.returncode} {result.stderr})"
    )
    return mode != 0o600


def check_remote_side(site, mount_point):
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
    wait_for_alice = start_as(ALICE_UID, exchange_entries, timeout_s=15)
    leak_count = 0
    for index in range(ATTEMPT_COUNT):
        copy = site.local_directory / f"copy{index}"
        site.run("get", "-r", "/alice", copy, check=False)
        texts = [call_as(ALICE_UID, (copy / name / "notes").read_text) for name in ("results", "other")]
        leak_count += "secret of bob" in texts
    wait_for_alice()
    print("alice reads /bob/notes directly:", call_as(ALICE_UID, (bob_home / "notes").read_text))
    print(f"remote side: expected bob's file in no copy; alice reads it in {leak_count} of {ATTEMPT_COUNT}")
    return leak_count != 0


def main():
    with Site() as site:
        mount_point = site.mount()
        return report_result(any([check_local_side(site, mount_point), check_remote_side(site, mount_point)]))


sys.exit(main())
