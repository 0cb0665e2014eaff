"""On a user's own mount, realpath(a) and truncate(b) of two hard links leave the old pages and size.

The mount may not trace the caller, as with Yama's ptrace_scope=1; here the caller is not dumpable.
With --control it is dumpable.
"""
import ctypes
import mmap
import os
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as, enter_mount_namespace, get_outcome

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
with SharedCluster() as cluster:
    actual = call_as(ALICE_UID, truncate_hard_link, cluster.mount_as(ALICE_UID, "alice"))
print(f"sendfile count and mapped byte: expected (10, 0), got {actual}")
sys.exit(report_verdict(actual != (10, 0)))
