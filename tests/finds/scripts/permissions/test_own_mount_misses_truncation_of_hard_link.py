"""On a user's own mount, realpath(a) and truncate(b) of two hard links leave the old pages and size.

The mount may not trace the caller, as with Yama's ptrace_scope=1; here the caller is not dumpable.
With --control it is dumpable.
"""
import ctypes
import mmap
import os
import sys
import time

from site_support import ALICE_UID, IS_CONTROL, call_as, get_outcome, report_result
from user_mount_support import UserSite, enter_mount_namespace

PR_SET_DUMPABLE = 4


def truncate_hard_link(directory):
    """Return the count of sendfile and the mapped byte at offset 50, after a truncation to 10 bytes."""
    assert ctypes.CDLL(None).prctl(PR_SET_DUMPABLE, int(IS_CONTROL), 0, 0, 0) == 0
    (directory / "a").write_bytes(b"x" * 100)
    os.link(directory / "a", directory / "b")
    descriptor = os.open(directory / "a", os.O_RDONLY)
    mapping = mmap.mmap(descriptor, 100, prot=mmap.PROT_READ)
    assert mapping[50] == ord("x")
    get_outcome(os.readlink, directory / "a")  # As realpath(3) does.
    os.truncate(directory / "b", 10)
    time.sleep(3)
    return os.sendfile(os.memfd_create("output"), descriptor, 0, 1000), mapping[50]


enter_mount_namespace()
with UserSite() as site:
    actual = call_as(ALICE_UID, truncate_hard_link, site.mount_as(ALICE_UID, "alice"))
print(f"sendfile count and mapped byte: expected (10, 0), got {actual}")
sys.exit(report_result(actual != (10, 0)))
