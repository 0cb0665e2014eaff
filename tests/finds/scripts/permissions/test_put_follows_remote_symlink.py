"""Root's `put -r` into a user's directory follows that user's symlink, and replaces another user's file.

With --control, the user makes a directory in place of the symlink.
"""
import os
import subprocess
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, call_as, make_home


def main():
    with SharedCluster() as cluster:
        mount_point = cluster.mount()
        alice_home = make_home(mount_point, "alice", ALICE_UID)
        bob_home = make_home(mount_point, "bob", BOB_UID)
        call_as(BOB_UID, (bob_home / "job.sh").write_text, "data of bob")
        source = cluster.local_directory / "project"

        def prepare_trees():
            (source / "scripts").mkdir(parents=True)
            (source / "scripts/job.sh").write_text("data of alice")
            (alice_home / "project").mkdir()
            if IS_CONTROL:
                (alice_home / "project/scripts").mkdir()
            else:
                os.symlink("../../bob", alice_home / "project/scripts")

        call_as(ALICE_UID, prepare_trees)
        print("alice writes /bob/job.sh directly:", call_as(ALICE_UID, (bob_home / "job.sh").write_text, "x"))
        reference = subprocess.run(
            ["cp", "-r", source, alice_home], capture_output=True, text=True, timeout=60
        )
        print(f"reference, cp -r through the mount: exit {reference.returncode} {reference.stderr.strip()}")
        result = cluster.run("put", "-r", source, "/alice", check=False)
        print(f"fairfs put -r project /alice: exit {result.returncode} {result.stderr.strip()}")
        contents = (bob_home / "job.sh").read_text()
        print(f"expected: /bob/job.sh holds 'data of bob'\ngot:      /bob/job.sh holds {contents!r}")
        return report_verdict(contents != "data of bob")


sys.exit(main())
