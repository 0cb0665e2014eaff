"""WRONG47 persists on a user's mount if the moved tree is below a search-only (0711) directory. --control
uses 0755.
"""
import os
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as, enter_mount_namespace, make_home

enter_mount_namespace()


def rename_former_ancestor():
    home_a, home_b = mount_a / "home/alice", mount_b / "home/alice"
    (home_a / "old/run/output").mkdir(parents=True)
    os.chdir(home_a / "old/run/output")
    os.listdir(".")
    os.rename(home_b / "old/run", home_b / "run")
    time.sleep(3)
    return os.rename(home_a / "old", "old")


with SharedCluster() as cluster:
    mount_b = cluster.mount("b")
    make_home(make_home(mount_b, "home", 0, 0o755 if IS_CONTROL else 0o711), "alice", ALICE_UID)
    mount_a = cluster.mount_as(ALICE_UID, "a")
    actual = call_as(ALICE_UID, rename_former_ancestor)
print("rename: expected None, got", actual)
sys.exit(report_verdict(actual is not None))
