"""Outside the mount's PID namespace, the first ftruncate after a failed write gives ECANCELED.

It truncates to the size from before another mount's append. The file must also show no capabilities, and
another user must be able to write it. With --control, the mount is in the process's PID namespace.
"""
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict
from harness.users import ALICE_UID, call_as, get_outcome


def write_and_resize(descriptor):
    os.pwrite(descriptor, b"b", 0)
    os.posix_fallocate(descriptor, 0, 4)
    os.ftruncate(descriptor, 4)


with LocalCluster() as cluster:
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    path = cluster.start_mount("a", prefix=prefix, is_warm=False) / "f"
    other_path = cluster.start_mount("b") / "f"
    with open(path, "w+b", 0) as file, open(other_path, "ab", 0) as other_file:
        file.write(b"aaa")
        assert get_outcome(os.pwrite, file.fileno(), b"x", 1 << 61) == "EFBIG"
        other_file.write(b"appended")
        outcomes = [get_outcome(os.ftruncate, file.fileno(), 3), other_path.read_bytes()]
        outcomes += [call_as(ALICE_UID, write_and_resize, file.fileno()), other_path.read_bytes()]
        assert get_outcome(os.getxattr, path, "security.capability") in ("ENODATA", "ENOTSUP")
expected = [None, b"aaa", None, b"baa\0"]
print(f"expected {expected}, got {outcomes}")
exit_with_verdict(outcomes != expected)
