"""WRONG47 persists on a user's mount if the moved tree is below a search-only (0711) directory. --control
uses 0755.
"""
from site_support import ALICE_UID, IS_CONTROL, call_as, make_home, os, report_result, sys, time
from user_mount_support import UserSite, enter_mount_namespace

enter_mount_namespace()


def rename_former_ancestor():
    home_a, home_b = mount_a / "home/alice", mount_b / "home/alice"
    (home_a / "old/run/output").mkdir(parents=True)
    os.chdir(home_a / "old/run/output")
    os.listdir(".")
    os.rename(home_b / "old/run", home_b / "run")
    time.sleep(3)
    return os.rename(home_a / "old", "old")


with UserSite() as site:
    mount_b = site.mount("b")
    make_home(make_home(mount_b, "home", 0, 0o755 if IS_CONTROL else 0o711), "alice", ALICE_UID)
    mount_a = site.mount_as(ALICE_UID, "a")
    actual = call_as(ALICE_UID, rename_former_ancestor)
print("rename: expected None, got", actual)
sys.exit(report_result(actual is not None))
