"""open(O_CREAT) gives ELOOP or EINVAL if another node creates a symlink or FIFO of that name meanwhile.

Either order of the two calls lets the open succeed. --control makes both calls on one mount.
"""
import collections
import errno
import functools
import os
from concurrent.futures import ThreadPoolExecutor

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

counts = collections.Counter()
with LocalCluster() as cluster, ThreadPoolExecutor(1) as pool:
    mount_a = cluster.start_mount("a")
    mount_b = mount_a if IS_CONTROL else cluster.start_mount("b")
    (mount_a / "target").touch()
    for kind, create_entry in [("symlink", functools.partial(os.symlink, "target")), ("fifo", os.mkfifo)]:
        for index in range(200):
            creation = pool.submit(create_entry, mount_b / f"{kind}{index}")
            try:
                os.close(os.open(mount_a / f"{kind}{index}", os.O_RDWR | os.O_CREAT))
                counts[kind, "success"] += 1
            except OSError as error:
                counts[kind, errno.errorcode[error.errno]] += 1
            creation.exception()
print("expected only success, got", dict(counts))
exit_with_verdict(any(result != "success" for _, result in counts))
