"""A user's write through a descriptor that root has opened keeps the set-uid bit (compare SEC2).

With --control the user opens the file.
"""
import os

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

USER_ID = 60001


def get_mode_after_write(path):
    path.touch()
    path.chmod(0o4777)
    os.seteuid(USER_ID if IS_CONTROL else 0)
    try:
        with open(path, "r+b", buffering=0) as file:
            os.seteuid(USER_ID)
            file.write(b"changed")
    finally:
        os.seteuid(0)
    return path.stat().st_mode & 0o7777


with Cluster() as cluster:
    expected_mode = get_mode_after_write(cluster.directory / "program")
    mode = get_mode_after_write(cluster.start_mount("m0") / "program")
print(f"expected mode {expected_mode:o}, as on the local file system, got {mode:o}")
exit_with_verdict(mode != expected_mode)
