"""WRONG72 for reads: a read through a second descriptor gives EIO just after a lost OFD lock is closed.

--control unlocks the range before the close.
"""
import fcntl
import os
import struct
import sys
import time

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

FILE_COUNT = 20


def set_description_lock(descriptor, lock_type):
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", lock_type, 0, 0, 0, 0))


def main():
    enter_private_namespaces()
    files, errors = [], []
    with TmpfsCluster(3, 1) as cluster:
        mount_point = cluster.add_mount("c0")
        for index in range(FILE_COUNT):
            (path := mount_point / f"file{index}").write_bytes(b"data")
            files.append((os.open(path, os.O_RDWR), os.open(path, os.O_RDONLY)))
            set_description_lock(files[-1][0], fcntl.F_WRLCK)
        cluster.cut_links(["c0"], cluster.daemon_nodes)
        time.sleep(24)
        cluster.restore_links()
        time.sleep(8)
        for locked_descriptor, reader in files:
            if "--control" in sys.argv:
                set_description_lock(locked_descriptor, fcntl.F_UNLCK)
            os.close(locked_descriptor)
            try:
                assert os.pread(reader, 4, 0) == b"data"
            except OSError as error:
                errors.append(error.strerror)
    print(f"expected: {FILE_COUNT} reads succeed; got: {len(errors)} fail with {set(errors)}")
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
