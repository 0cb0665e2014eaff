"""`purge --unused-for` removes a FIFO that is open, and `--unread-for` a symlink that a mount follows every
second.

The symlink's access time starts 4 s short of one day old, and should be updated once it is a day old.
--control follows the symlink through the library, and opens a regular file instead of a FIFO.
"""
import os
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        mount_point = cluster.start_mount("mount", is_warm=False)
        client = fairfs.Client(timeout_s=30)
        (mount_point / "links").mkdir()
        (mount_point / "pipes").mkdir()
        (mount_point / "target").write_text("data")
        os.symlink("../target", mount_point / "links/latest")
        (mount_point / "pipes/control").touch() if IS_CONTROL else os.mkfifo(mount_point / "pipes/control")
        descriptor = os.open(mount_point / "pipes/control", os.O_RDWR)
        access_time = time.time() - 86400 + 4
        os.utime(mount_point / "links/latest", (access_time, access_time - 60), follow_symlinks=False)
        time.sleep(1.5)
        for _ in range(8):
            client.stat("/links/latest") if IS_CONTROL else (mount_point / "links/latest").read_text()
            time.sleep(1)
        removed = cluster.run("purge", "/links", "--unread-for", "1d").stdout.split()
        removed += cluster.run("purge", "/pipes", "--unused-for", "5s").stdout.split()
        os.close(descriptor)
    print("expected: both purges remove nothing")
    print("got: they removed", removed)
    return 1 if removed else 0


if __name__ == "__main__":
    sys.exit(main())
