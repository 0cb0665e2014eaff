"""On a user's mount below a 0711 directory, ".." stays the old parent after another node's move. --control
uses 0755.
"""
import os
import sys
import time
from pathlib import Path

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as, enter_mount_namespace, get_outcome, make_home

enter_mount_namespace()


def write_to_parent():
    home_a, home_b = mount_a / "home/alice", mount_b / "home/alice"
    (home_a / "old/run").mkdir(parents=True)
    (home_a / "new").mkdir()
    (home_a / "old/result").write_text("earlier result")
    os.chdir(home_a / "old/run")
    os.rename(home_b / "old/run", home_b / "new/run")
    time.sleep(5)
    Path("../result").write_text("later result")
    return [get_outcome((home_b / name / "result").read_text) for name in ("old", "new")]


with SharedCluster() as cluster:
    mount_b = cluster.mount("b")
    make_home(make_home(mount_b, "home", 0, 0o755 if IS_CONTROL else 0o711), "alice", ALICE_UID)
    mount_a = cluster.mount_as(ALICE_UID, "a")
    actual = call_as(ALICE_UID, write_to_parent)
expected = ["earlier result", "later result"]
print(f"old/result and new/result: expected {expected}, got {actual}")
sys.exit(report_verdict(actual != expected))
