"""Root's `put -r` of a user's tree turns the user's set-uid program into a set-uid root program.

With --control, the user's program has no set-id bit.
"""
import shutil
import stat
import subprocess
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as


def main():
    with SharedCluster() as cluster:
        mount_point = cluster.mount("mount", "-o", "suid")
        source = cluster.local_directory / "tree"

        def prepare_tree():
            source.mkdir()
            shutil.copy(shutil.which("id"), source / "id")
            (source / "id").chmod(0o755 if IS_CONTROL else 0o6755)

        call_as(ALICE_UID, prepare_tree)
        subprocess.run(["cp", "-r", source, mount_point / "reference"], check=True, timeout=60)
        cluster.run("put", "-r", source, "/tree")
        for label, path in (
            ("source", source),
            ("cp -r", mount_point / "reference"),
            ("put -r", mount_point / "tree"),
        ):
            status = (path / "id").stat()
            print(f"{label:7} owner {status.st_uid}:{status.st_gid} mode {stat.S_IMODE(status.st_mode):04o}")
        effective_uid = subprocess.run(
            [mount_point / "tree/id", "-u"],
            user=ALICE_UID,
            group=ALICE_UID,
            capture_output=True,
            text=True,
            timeout=60,
        ).stdout.strip()
        print(
            f"expected: alice runs the copy with effective uid {ALICE_UID}\ngot:      effective uid"
            f" {effective_uid}"
        )
        return report_verdict(status.st_uid == 0 and status.st_mode & (stat.S_ISUID | stat.S_ISGID) != 0)


sys.exit(main())
