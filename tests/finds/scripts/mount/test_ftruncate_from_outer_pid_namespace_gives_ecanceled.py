"""ftruncate to the present size gives ECANCELED outside the mount's PID namespace, beside another thread.

All such threads have id 0. With --control, the mount is in their PID namespace.
"""
import collections
import os
from concurrent.futures import ThreadPoolExecutor

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

errors = collections.Counter()


def truncate_repeatedly(path):
    with open(path, "wb", 0) as file:
        for _ in range(50):
            try:
                os.ftruncate(file.fileno(), 100)
            except OSError as error:
                errors[error.strerror] += 1
    assert path.stat().st_size == 100


with LocalCluster() as cluster, ThreadPoolExecutor(4) as executor:
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    mount_point = cluster.start_mount("a", prefix=prefix, is_warm=False)
    list(executor.map(truncate_repeatedly, [mount_point / name for name in "abcd"]))
print(f"expected no errors, got {dict(errors)}")
exit_with_verdict(bool(errors))
