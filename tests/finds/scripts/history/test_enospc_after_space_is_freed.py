"""A small write gives ENOSPC although the only file has just been removed. There is no fault.

A file fills the file system. It is removed, and 4 KiB are written at once. With --control, the write follows
after 3 s.
"""
import errno
import time

from harness.configured_cluster import ConfiguredCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict, report_difference


def write_file(path, length, count):
    """Write `count` times `length` bytes, and return the name of the error, or None."""
    try:
        with open(path, "wb", buffering=0) as file:
            for _ in range(count):
                file.write(b"x" * length)
    except OSError as error:
        return errno.errorcode[error.errno]
    return None


with ConfiguredCluster(metadata_count=1) as cluster:
    for _ in range(4):
        cluster.add_server([64])
    cluster.bootstrap()
    path = cluster.start_mount("mount") / "file"
    assert write_file(path, MIB, 512) == "ENOSPC"
    path.unlink()
    time.sleep(3 * IS_CONTROL)
    exit_with_verdict(report_difference("error of the write", None, write_file(path, 4 * KIB, 1)))
