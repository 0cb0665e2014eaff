"""A user who owns any directory inside another user's private tree reads that tree by inode number and "..".

Alice once made /project/shared/alice. Bob has since closed /project with chmod 700, and alice has nothing
open. Her program uses the documented wire format with her own MUNGE identity. TestLock has no permission
check at all. With --control, bob has also taken over alice's directory, and holds no lock.
"""
import fcntl
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, call_as, make_home
from wire_client import Session, pack

SECRET = b"secret of bob"


def read_by_inode(cluster, base_inode, path):
    session = Session(cluster.directory)
    try:
        file = session.open_file(path, base=base_inode)
    except AssertionError as error:
        return str(error)
    return session.read_first_bytes(file, len(SECRET))


def query_lock(cluster, inode):
    code, body, _ = Session(cluster.directory).call(556, pack("QBBQQQI", inode, 0, 2, 0, 2**64 - 1, 0, 0))
    return code == 0 and body[0] == 1


def main():
    with SharedCluster() as cluster:
        mount_point = cluster.mount()
        project = make_home(mount_point, "project", BOB_UID, 0o755)
        shared = make_home(project, "shared", BOB_UID, 0o1777)
        call_as(ALICE_UID, (shared / "alice").mkdir)
        (shared / "public").write_bytes(SECRET)
        assert call_as(ALICE_UID, read_by_inode, cluster, shared.stat().st_ino, b"public") == SECRET
        call_as(BOB_UID, project.chmod, 0o700)
        call_as(BOB_UID, (shared / "new_results").write_bytes, SECRET)
        with open(shared / "new_results", "r+b") as locked_file:
            if IS_CONTROL:
                os.chown(shared / "alice", BOB_UID, BOB_UID)
            else:
                fcntl.lockf(locked_file, fcntl.LOCK_EX)
            print(
                "by path:",
                cluster.run(
                    "get", "/project/shared/new_results", "-", uid=ALICE_UID, check=False
                ).stderr.strip(),
            )
            data = call_as(
                ALICE_UID, read_by_inode, cluster, (shared / "alice").stat().st_ino, b"../new_results"
            )
            is_lock_visible = call_as(ALICE_UID, query_lock, cluster, (shared / "new_results").stat().st_ino)
        print(
            f"expected: a refusal of the open, and of TestLock\ngot:      {data!r}; the lock is reported:"
            f" {is_lock_visible}"
        )
        return report_verdict(data == SECRET or is_lock_visible is True)


sys.exit(main())
