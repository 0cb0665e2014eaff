"""`put /dev/stdin` keeps the replaced file's mode but not its group or ACL, so other users can read it.

alice has the primary group "project", as bob has. She replaces two files that bob cannot read: one of mode
0640 with her private group, and one of mode 0600 with an ACL entry for a third user.
--control replaces them with a redirection through the mount.
"""
import os
import subprocess
from pathlib import Path

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference
from harness.users import ALICE_UID, BOB_UID, PROJECT_GID, call_as, enter_mount_namespace, make_home

THIRD_UID = 61003

enter_mount_namespace()
with SharedCluster(disk_size="256MiB") as cluster:
    home = make_home(cluster.mount(), "alice", ALICE_UID, 0o755)
    for name, gid, mode in (("group", ALICE_UID, 0o640), ("acl", PROJECT_GID, 0o600)):
        (home / name).write_text("old")
        os.chown(home / name, ALICE_UID, gid)
        (home / name).chmod(mode)
    subprocess.run(["setfacl", "-m", f"u:{THIRD_UID}:rw", home / "acl"], check=True)
    differences = []
    for name in ("group", "acl"):
        assert call_as(BOB_UID, Path.read_text, home / name, groups=[PROJECT_GID]) == "EACCES"
        command = ["tee", home / name] if IS_CONTROL else [cluster.program, "put", "/dev/stdin"]
        command += [] if IS_CONTROL else [f"/alice/{name}"]
        identity = {"user": ALICE_UID, "group": PROJECT_GID, "extra_groups": [ALICE_UID]}
        subprocess.run(command, input=b"secret", stdout=subprocess.DEVNULL, cwd="/", timeout=60, **identity)
        outcome = call_as(BOB_UID, Path.read_text, home / name, groups=[PROJECT_GID])
        differences.append(report_difference(f"bob's read of /alice/{name}", "EACCES", outcome))
    exit_with_verdict(any(differences))
