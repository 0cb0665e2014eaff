"""After the removal of one of two names inside a project, a link within that project gives EXDEV.

--control omits the removal.
"""
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import get_outcome

with SharedCluster() as cluster:
    mount = cluster.mount()
    project = mount / "project"
    project.mkdir()
    (mount / "original").write_bytes(bytes(8 << 20))
    os.link(mount / "original", project / "file")
    cluster.run("quota", "set", "--project", "/project", "--bytes", "16MiB")
    os.link(project / "file", project / "temporary")
    if not IS_CONTROL:
        (project / "temporary").unlink()
    usage = os.statvfs(project)
    used_mib = (usage.f_blocks - usage.f_bfree) * usage.f_frsize >> 20
    actual = (
        used_mib,
        get_outcome(os.link, project / "file", project / "second"),
        get_outcome(os.truncate, project / "file", 1 << 30),
    )
expected = 8, None, "EDQUOT"
print(f"charged MiB, link within the project, extension to 1 GiB: {expected=}, {actual=}")
sys.exit(report_verdict(actual != expected))
