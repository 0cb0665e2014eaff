"""On a user's own mount, getcwd gives ENOENT after another client renames the directory in a 2770 parent.

With --control the parent has mode 2775.
"""
import os
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, PROJECT_GID, call_as, enter_mount_namespace, get_outcome


def get_renamed_working_directory(parent):
    import fairfs

    (parent / "run").mkdir()
    os.chdir(parent / "run")
    fairfs.Client().rename("/project/run", "/project/done")
    assert not (parent / "run").exists()
    time.sleep(2)
    return get_outcome(os.getcwd)


enter_mount_namespace()
with SharedCluster() as cluster:
    directory = cluster.mount("root") / "project"
    directory.mkdir()
    os.chown(directory, 0, PROJECT_GID)
    directory.chmod(0o2775 if IS_CONTROL else 0o2770)
    parent = cluster.mount_as(ALICE_UID, "alice") / "project"
    actual = call_as(ALICE_UID, get_renamed_working_directory, parent, groups=[PROJECT_GID])
print(f"getcwd: expected {parent / 'done'}, got {actual}")
sys.exit(report_verdict(actual != str(parent / "done")))
