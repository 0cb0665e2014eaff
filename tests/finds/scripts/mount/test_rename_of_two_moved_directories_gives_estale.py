"""A rename of a directory onto an empty one must succeed after another node has moved both, once each.

All calls are sequential. With --control, the other node moves only the source.
"""
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    errors = []
    for index in range(5):
        root_a, root_b = mount_a / str(index), mount_b / str(index)
        for path in ("old/source", "first", "second", "second/target" if IS_CONTROL else "old/target"):
            os.makedirs(root_a / path)
        os.rename(root_b / "old/source", root_b / "first/source")
        if not IS_CONTROL:
            os.rename(root_b / "old/target", root_b / "second/target")
        try:
            os.rename(root_a / "first/source", root_a / "second/target")
        except OSError as error:
            errors.append(error.strerror)
    print(f"expected no error in 5 renames, got {errors}")
exit_with_verdict(bool(errors))
