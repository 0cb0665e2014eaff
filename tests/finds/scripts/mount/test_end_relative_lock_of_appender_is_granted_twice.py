"""`fcntl` locks of the same range from SEEK_END must exclude each other across mounts.

Mounts A and B each have an O_WRONLY | O_APPEND descriptor of a log, and B has appended to it last. Both lock
the 50 bytes from SEEK_END. There is no fault. With --control the descriptors are O_RDWR | O_APPEND.
"""
import fcntl
import os

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict


def try_lock_end(descriptor):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 50, 0, os.SEEK_END)
        return True
    except BlockingIOError:
        return False


with Cluster() as cluster:
    flags = (os.O_RDWR if IS_CONTROL else os.O_WRONLY) | os.O_APPEND | os.O_CREAT
    descriptors = []
    for name in "ab":
        descriptors.append(os.open(cluster.start_mount(name) / "log", flags))
        os.write(descriptors[-1], b"x" * 100)
    grant_count = sum(map(try_lock_end, descriptors))
    for descriptor in descriptors:
        os.close(descriptor)
    print(f"expected 1 exclusive lock of the file's end, got {grant_count}")
exit_with_verdict(grant_count != 1)
