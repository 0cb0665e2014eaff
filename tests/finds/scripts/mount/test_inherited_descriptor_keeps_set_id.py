"""A user's write through a descriptor that root has opened keeps the set-uid bit (compare SEC2).

With --control the user opens the file. --truncate and --allocate replace the write.
--late-mode sets the bit after the open, with --other-node through another mount.
"""
import os
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

USER_ID = 60001


def get_mode_after_write(path, chmod_path=None):
    path.touch()
    path.chmod(0o777 if "--late-mode" in sys.argv else 0o4777)
    os.seteuid(USER_ID if IS_CONTROL else 0)
    try:
        with open(path, "r+b", buffering=0) as file:
            if "--late-mode" in sys.argv:
                (chmod_path or path).chmod(0o4777)
            os.seteuid(USER_ID)
            if "--truncate" in sys.argv:
                file.truncate(7)
            elif "--allocate" in sys.argv:
                os.posix_fallocate(file.fileno(), 0, 7)
            else:
                file.write(b"changed")
    finally:
        os.seteuid(0)
    return path.stat().st_mode & 0o7777


with LocalCluster() as cluster:
    expected_mode = get_mode_after_write(cluster.directory / "program")
    other_path = cluster.start_mount("m1") / "program" if "--other-node" in sys.argv else None
    mode = get_mode_after_write(cluster.start_mount("m0") / "program", other_path)
print(f"expected mode {expected_mode:o}, as on the local file system, got {mode:o}")
exit_with_verdict(mode != expected_mode)
