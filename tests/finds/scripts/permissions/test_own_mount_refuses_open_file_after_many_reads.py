"""On a user's own mount, an open file gives EACCES after its directory is removed or made private.

The user has earlier read and closed 4,500 unrelated files. --control reads 100.
"""
import os
import sys

from site_support import ALICE_UID, IS_CONTROL, get_outcome, report_result, start_as, wait_until
from user_mount_support import UserSite, enter_mount_namespace

SIZE = 5 << 20
enter_mount_namespace()


def use_open_files():
    for index in range(100 if IS_CONTROL else 4500):
        (own_mount / f"many/{index}").read_bytes()
    descriptors = {name: os.open(own_mount / name / "file", os.O_RDONLY) for name in ("removed", "private")}
    (site.local_directory / "opened").touch()
    wait_until((site.local_directory / "changed").exists)
    results = {}
    for name, descriptor in descriptors.items():
        results[name, "fstat"] = get_outcome(lambda: os.fstat(descriptor).st_size)
        results[name, "SEEK_END"] = get_outcome(os.lseek, descriptor, 0, os.SEEK_END)
    return results


with UserSite() as site:
    root_mount, own_mount = site.mount(), site.mount_as(ALICE_UID, "own")
    (site.local_directory / "many").mkdir()
    for index in range(4500):
        (site.local_directory / f"many/{index}").write_bytes(b"x")
    site.run("put", "-r", site.local_directory / "many", "/")
    for name in ("removed", "private"):
        (root_mount / name).mkdir()
        (root_mount / name / "file").write_bytes(bytes(SIZE))
    wait_for_results = start_as(ALICE_UID, use_open_files)
    wait_until((site.local_directory / "opened").exists, timeout_s=100)
    site.run("rm", "-r", "/removed")
    (root_mount / "private").chmod(0o700)
    (site.local_directory / "changed").touch()
    results = wait_for_results()
print(f"expected {SIZE} from each call, got {results}")
sys.exit(report_result(set(results.values()) != {SIZE}))
