"""open(O_CREAT) gives ELOOP beside one symlink() on another node, if the thread's preceding open was
repeated.

The symlink leads out of the mount. --control makes an unrelated call before each open.
"""
import collections
import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

outcomes = collections.Counter()
with LocalCluster() as cluster, ThreadPoolExecutor(1) as executor:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    (mount_a / "target").touch()
    for index in range(300):
        target = os.devnull
        if IS_CONTROL:
            (mount_a / "target").read_bytes()
        creation = executor.submit(os.symlink, target, mount_b / str(index))
        time.sleep(index % 10 / 10_000)
        try:
            descriptor = os.open(mount_a / str(index), os.O_RDWR | os.O_CREAT)
            os.close(descriptor)
        except OSError as error:
            outcomes[target, errno.errorcode[error.errno]] += 1
        creation.exception()
print("errors in 300 opens: expected none, got", dict(outcomes))
exit_with_verdict(bool(outcomes))
