"""A user stores 32 MiB in a project with a quota of 10 MiB, and is charged 0 bytes.

The directory of the file's newest link, which has been removed, first leaves the project. The control omits
that link.
"""
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as, get_outcome, make_home


def store_files():
    for index in range(4):
        path = project / f"file{index}"
        path.touch()
        if get_outcome(os.truncate, path, 8 << 20) == "EDQUOT":
            return
        (project / "empty").mkdir()
        os.link(path, project / "link")
        if not IS_CONTROL:
            os.link(path, project / "empty/link")
            os.unlink(project / "empty/link")
        os.rename(project / "empty", outside / "empty")
        print(
            "rename of a second name out of the project:",
            get_outcome(os.rename, project / "link", outside / "link") or "success",
        )
        for directory in (project, outside):
            (directory / "link").unlink(missing_ok=True)
        (outside / "empty").rmdir()


with SharedCluster() as cluster:
    mount_point = cluster.mount()
    project, outside = (make_home(mount_point, name, ALICE_UID) for name in ("project", "outside"))
    cluster.run("quota", "set", "--project", "/project", "--bytes", "10MiB")
    assert call_as(ALICE_UID, store_files) is None
    byte_count = sum(path.stat().st_size for path in project.iterdir())
    print(cluster.run("quota", "list", "--projects").stdout)
    print(f"expected: EXDEV, and at most 10 MiB in the project; got: {byte_count >> 20} MiB")
sys.exit(report_verdict(byte_count > 10 << 20))
