"""ftruncate to the present size gives ECANCELED outside the mount's PID namespace, beside another thread.

All such threads have id 0. With --control, the mount is in their PID namespace.
"""
import collections
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from mount_cluster import FAIRFS, IS_CONTROL, Cluster, exit_with_verdict, wait_until

errors = collections.Counter()


def truncate_repeatedly(path):
    with open(path, "wb", 0) as file:
        for _ in range(50):
            try:
                os.ftruncate(file.fileno(), 100)
            except OSError as error:
                errors[error.strerror] += 1
    assert path.stat().st_size == 100


with Cluster() as cluster, ThreadPoolExecutor(4) as executor:
    mount_point = cluster.directory / "a"
    mount_point.mkdir()
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    cluster.mount_processes[mount_point] = subprocess.Popen(
        [*prefix, FAIRFS, "mount", "--foreground", mount_point], env=cluster.environment
    )
    wait_until(lambda: os.path.ismount(mount_point), timeout=30)
    list(executor.map(truncate_repeatedly, [mount_point / name for name in "abcd"]))
print(f"expected no errors, got {dict(errors)}")
exit_with_verdict(bool(errors))
