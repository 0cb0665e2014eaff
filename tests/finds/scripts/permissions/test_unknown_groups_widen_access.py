"""A caller outside the mount's PID namespace gets rights of a group of which it is no member (SEC703).

--control mounts in the caller's namespace.
"""
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference
from harness.users import ALICE_UID, BOB_UID, PROJECT_GID, call_as, get_outcome

FOREIGN_GID = 62001


def create_file(path, uid, gid, mode):
    path.write_text("data")
    os.chown(path, uid, gid)
    path.chmod(mode)


def call_as_alice(function, *arguments):
    return call_as(ALICE_UID, function, *arguments, groups=[PROJECT_GID])


def set_group_id_after_chgrp(first, second, name, flags):
    create_file(first / name, ALICE_UID, ALICE_UID, 0o755)
    descriptor = os.open(first / name, flags)
    os.fstat(descriptor)
    os.chown(second / name, -1, FOREIGN_GID)
    call_as_alice(os.chmod, f"/proc/self/fd/{descriptor}", 0o2755)
    os.close(descriptor)
    return oct(os.stat(second / name).st_mode & 0o7777)


def run_own_calls(first, second):
    """Alice alone, with a file that has inherited FOREIGN_GID from a set-gid directory."""
    (first / "inherited/program").write_text("data")
    second_descriptor = os.open(second / "inherited/program", os.O_PATH)
    os.chown(first / "inherited/program", -1, ALICE_UID)
    first_descriptor = os.open(first / "inherited/program", os.O_PATH)
    outcome = get_outcome(os.chown, f"/proc/self/fd/{second_descriptor}", -1, FOREIGN_GID)
    os.chmod(f"/proc/self/fd/{first_descriptor}", 0o2755)
    status = os.stat(second / "inherited/program")
    return outcome, status.st_gid, oct(status.st_mode & 0o7777)


def collect_outcomes(first, second):
    first.mkdir()
    first.chmod(0o777)
    (first / "inherited").mkdir()
    os.chown(first / "inherited", 0, FOREIGN_GID)
    (first / "inherited").chmod(0o2777)
    return {
        "chmod after chgrp, O_PATH": set_group_id_after_chgrp(first, second, "path", os.O_PATH),
        "chmod after chgrp, O_RDONLY": set_group_id_after_chgrp(first, second, "read", os.O_RDONLY),
        "chgrp and chmod by the owner alone": call_as_alice(run_own_calls, first, second),
    }


with LocalCluster(disk_size="256MiB") as cluster:
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    first, second = (cluster.start_mount(name, prefix=prefix) for name in ("first", "second"))
    expected = collect_outcomes(cluster.directory / "local", cluster.directory / "local")
    actual = collect_outcomes(first / "top", second / "top")
    differences = [report_difference(name, expected[name], actual[name]) for name in expected]
    create_file(first / "top/foreign", BOB_UID, FOREIGN_GID, 0o660)
    outcome = call_as_alice(os.link, first / "top/foreign", first / "top/link")
    differences.append(report_difference("hard link to an unreadable file", "EPERM", outcome))
    exit_with_verdict(any(differences))
