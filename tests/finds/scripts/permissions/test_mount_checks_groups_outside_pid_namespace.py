"""For a caller outside its PID namespace, a mount grants a group's rights to members and to nobody else.

Each call must give the same result as in a local directory. --control mounts in the caller's namespace.
--privileged adds a member's calls that need proof of the group: set-gid, chgrp and link (WRONG705).
With --former-group, the member also gives a directory back to the group that it had.
"""
import os
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference
from harness.users import ALICE_UID, PROJECT_GID, call_as, get_outcome

NODES = [("shared", 0, 0o770), ("shared/inner", 0, 0o666), ("file", 0, 0o660), ("own", ALICE_UID, 0o755)]


def run_calls(root, has_privileged_calls):
    os.chdir(root)
    calls = {
        "read": lambda: open("file").read(),
        "append": lambda: open("file", "ab", 0).write(b"more"),
        "truncate": lambda: os.truncate("file", 2),
        "touch": lambda: os.utime("file"),
        "set attribute": lambda: os.setxattr("file", "user.name", b"value"),
        "get attribute": lambda: os.getxattr("file", "user.name"),
        "list": lambda: os.listdir("shared"),
        "search": lambda: open("shared/inner").read(),
        "create": lambda: open("shared/new", "w").close(),
        "mkdir": lambda: os.mkdir("shared/directory"),
        "rename": lambda: os.rename("shared/inner", "shared/renamed"),
        "unlink": lambda: os.unlink("shared/renamed"),
    }
    privileged_calls = {
        "link": lambda: os.link("file", "shared/link"),
        "chmod": lambda: (os.chmod("own", 0o2755), oct(os.stat("own").st_mode)),
        "chgrp": lambda: (os.chown("own", -1, ALICE_UID), os.chown("own", -1, PROJECT_GID)),
    }
    if "--former-group" in sys.argv:
        privileged_calls["chgrp of a directory"] = lambda: (
            os.chown("shared/directory", -1, PROJECT_GID), os.chown("shared/directory", -1, ALICE_UID),
            os.chown("shared/directory", -1, PROJECT_GID))
    if has_privileged_calls:
        calls |= privileged_calls
    return {name: get_outcome(call) for name, call in calls.items()}


def collect_outcomes(root, groups):
    root.mkdir()
    for name, uid, mode in NODES:
        path = root / name
        path.mkdir() if name == "shared" else path.write_text("data")
        os.chown(path, uid, PROJECT_GID)
        path.chmod(mode)
    return call_as(ALICE_UID, run_calls, root, not groups or "--privileged" in sys.argv, groups=groups)


with LocalCluster(disk_size="256MiB") as cluster:
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    mount = cluster.start_mount("mount", prefix=prefix)
    differences = []
    for case, groups in (("member", [PROJECT_GID]), ("other", [])):
        expected, actual = (collect_outcomes(parent / case, groups) for parent in (cluster.directory, mount))
        differences.append(report_difference(case, expected, actual))
    exit_with_verdict(any(differences))
