"""While the group database is unavailable, a member of a denied group reads and overwrites the file.

alice is a member of group "project", and her processes have that group. /data/report has the owner
root:project and mode 0606, which denies that group. The outage is that of test_group_outage.py: the group is
unknown, and the service hesiod is unavailable. --control has no outage.
"""
import subprocess
from pathlib import Path

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference
from harness.users import ALICE_UID, PROJECT_GID, call_as, enter_mount_namespace


def read_report() -> bytes:
    import fairfs

    return fairfs.Client(timeout_s=5).open("/data/report").read()


def overwrite_report() -> int:
    import fairfs

    with fairfs.Client(timeout_s=5).open("/data/report", "r+") as file:
        return file.write(b"ALICE!")


enter_mount_namespace()
cluster = SharedCluster(disk_size="256MiB")
nss_path = cluster.directory / "nsswitch.conf"
nss_path.write_text("passwd: files\nhosts: files\ngroup: files\n")
subprocess.run(["mount", "--bind", nss_path, "/etc/nsswitch.conf"], check=True)
with cluster:
    cluster.cleanup.callback(subprocess.run, ["umount", "/etc/nsswitch.conf"])
    client = cluster.connect_client()
    client.make_directory("/data")
    with client.open("/data/report", "w") as file:
        file.write(b"secret")
    client.set_attributes("/data/report", gid=PROJECT_GID, permissions=0o606)
    assert call_as(ALICE_UID, read_report, groups=[PROJECT_GID]) == "EACCES"
    if not IS_CONTROL:
        group_path = Path("/etc/group")  # The private copy of this mount namespace.
        lines = group_path.read_text().splitlines(keepends=True)
        nss_path.write_text("passwd: files\nhosts: files\ngroup: hesiod files\n")
        group_path.write_text("".join(line for line in lines if not line.startswith("project:")))
    is_bug_shown = False
    for function in (read_report, overwrite_report):
        outcome = call_as(ALICE_UID, function, groups=[PROJECT_GID])
        print(f"{function.__name__}: expected an error, got {outcome!r}")
        is_bug_shown |= not isinstance(outcome, str)
    is_bug_shown |= report_difference("contents", b"secret", cluster.read_file("/data/report"))
    exit_with_verdict(is_bug_shown)
