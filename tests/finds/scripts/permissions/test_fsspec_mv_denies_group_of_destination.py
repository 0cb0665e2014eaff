"""fsspec's mv of a list copies root's 0755 ancestors as 0705, which denies the destination's group.

--control makes the mover the owner and group of those ancestors.
--search-only gives them mode 0711 and a user attribute, and then the mv itself fails.
"""
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, PROJECT_GID, call_as, enter_mount_namespace, make_home


def move_files():
    from fairfs.filesystem import FairfsFileSystem

    FairfsFileSystem().mv(["/home/alice/result", "/scratch/alice/result"], "/project/")


enter_mount_namespace()
with SharedCluster() as cluster:
    mount = cluster.mount()
    for name in ("home", "scratch"):
        make_home(mount, name, ALICE_UID if IS_CONTROL else 0, 0o755)
        call_as(ALICE_UID, (make_home(mount / name, "alice", ALICE_UID, 0o755) / "result").write_text, "data")
        if "--search-only" in sys.argv:
            (mount / name).chmod(0o711)
            os.setxattr(mount / name, "user.comment", b"text")
    (mount / "project").mkdir()
    os.chown(mount / "project", 0, PROJECT_GID)
    (mount / "project").chmod(0o2775)
    expected = call_as(BOB_UID, (mount / "home/alice/result").read_text, groups=[PROJECT_GID])
    print("error of mv:", call_as(ALICE_UID, move_files, groups=[PROJECT_GID]))
    actual = call_as(BOB_UID, (mount / "project/home/alice/result").read_text, groups=[PROJECT_GID])
    modes = {path.name: oct(path.stat().st_mode) for path in (mount / "project").iterdir()}
    print(f"a group member's read: {expected=}, {actual=}; {modes=}")
sys.exit(report_verdict(actual != expected))
