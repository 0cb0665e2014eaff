"""A caller outside the mount's PID namespace loses its supplementary groups.

It cannot read its group's file, and its chmod succeeds without the set-gid bit. This is a mount that a
container provides to its host. --control mounts in the caller's namespace.
"""
import os
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference
from harness.users import ALICE_UID, PROJECT_GID, call_as


def set_group_id_bit(path: Path) -> str:
    path.chmod(0o2775)
    return oct(path.stat().st_mode & 0o7777)


with LocalCluster(disk_size="256MiB") as cluster:
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    root = cluster.start_mount("mount", prefix=prefix)
    (root / "file").write_text("data")
    os.chown(root / "file", 0, PROJECT_GID)
    (root / "file").chmod(0o660)
    (root / "directory").mkdir()
    os.chown(root / "directory", ALICE_UID, PROJECT_GID)
    text = call_as(ALICE_UID, Path.read_text, root / "file", groups=[PROJECT_GID])
    mode = call_as(ALICE_UID, set_group_id_bit, root / "directory", groups=[PROJECT_GID])
    exit_with_verdict(report_difference("read and mode", ("data", "0o2775"), (text, mode)))
