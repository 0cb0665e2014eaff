"""After `quota set --project`, a file that has an older link across the boundary cannot be renamed in place.

The control omits the quota.
"""
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import get_outcome

with SharedCluster() as cluster:
    mount_point = cluster.mount()
    for name in ("home", "project"):
        (mount_point / name).mkdir()
    (mount_point / "home/input").write_text("data")
    os.link(mount_point / "home/input", mount_point / "project/input")
    if not IS_CONTROL:
        cluster.run("quota", "set", "--project", "/project", "--bytes", "1GiB")
    outcome = get_outcome(os.rename, mount_point / "home/input", mount_point / "home/input.old")
    print(f"rename(home/input, home/input.old): expected: success; got: {outcome or 'success'}")
sys.exit(report_verdict(outcome is not None))
