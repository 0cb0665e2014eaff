"""A user's `get` of a world-readable 9 MiB file fails if the directory of its newest link was removed.

The control omits the link.
"""
import os
import shutil
import sys

from site_support import ALICE_UID, IS_CONTROL, Site, report_result

with Site() as site:
    mount_point = site.mount()
    (site.local_directory / "data").write_bytes(b"x" * (9 << 20))
    (site.local_directory / "data").chmod(0o644)
    site.run("put", site.local_directory / "data", "/data")
    if not IS_CONTROL:
        (mount_point / "snapshot").mkdir()
        os.link(mount_point / "data", mount_point / "snapshot/data")
        shutil.rmtree(mount_point / "snapshot")
    result = site.run("get", "/data", site.local_directory / "copy", uid=ALICE_UID, check=False)
    print(f"expected: status 0; got: status {result.returncode} {result.stderr}")
sys.exit(report_result(result.returncode != 0))
