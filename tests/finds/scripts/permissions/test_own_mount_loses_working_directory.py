"""On a user's own mount, getcwd gives ENOENT after another client renames the directory in a 2770 parent.

With --control the parent has mode 2775.
"""
import os
import sys
import time

from site_support import ALICE_UID, IS_CONTROL, call_as, get_outcome, report_result
from user_mount_support import PROJECT_GID, UserSite, enter_mount_namespace


def get_renamed_working_directory(parent):
    import fairfs

    (parent / "run").mkdir()
    os.chdir(parent / "run")
    fairfs.Client().rename("/project/run", "/project/done")
    assert not (parent / "run").exists()
    time.sleep(2)
    return get_outcome(os.getcwd)


enter_mount_namespace()
with UserSite() as site:
    directory = site.mount("root") / "project"
    directory.mkdir()
    os.chown(directory, 0, PROJECT_GID)
    directory.chmod(0o2775 if IS_CONTROL else 0o2770)
    parent = site.mount_as(ALICE_UID, "alice") / "project"
    actual = call_as(ALICE_UID, get_renamed_working_directory, parent, groups=[PROJECT_GID])
print(f"getcwd: expected {parent / 'done'}, got {actual}")
sys.exit(report_result(actual != str(parent / "done")))
