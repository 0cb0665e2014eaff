"""A user's `get` of a world-readable 9 MiB file fails if the directory of its newest link was removed.

The control omits the link.
"""
import os
import shutil
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID

with SharedCluster() as cluster:
    mount_point = cluster.mount()
    (cluster.local_directory / "data").write_bytes(b"x" * (9 << 20))
    (cluster.local_directory / "data").chmod(0o644)
    cluster.run("put", cluster.local_directory / "data", "/data")
    if not IS_CONTROL:
        (mount_point / "snapshot").mkdir()
        os.link(mount_point / "data", mount_point / "snapshot/data")
        shutil.rmtree(mount_point / "snapshot")
    result = cluster.run("get", "/data", cluster.local_directory / "copy", uid=ALICE_UID, check=False)
    print(f"expected: status 0; got: status {result.returncode} {result.stderr}")
sys.exit(report_verdict(result.returncode != 0))
