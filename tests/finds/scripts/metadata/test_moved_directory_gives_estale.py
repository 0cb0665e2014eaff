"""A directory that another client has moved gives ESTALE on a mount where an unrelated rename is running.

A library client moves a directory to another parent and waits for the acknowledgement. A process then reads a
file in it through the mount, by the new path. Meanwhile another process on that mount moves an unrelated file
between two unrelated directories. --control leaves out that other process.
"""
import collections
import errno
import multiprocessing
import os
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs

MOVE_COUNT = 200


def rename_unrelated_file(mount_point, is_stopped):
    source, destination = mount_point / "inbox/file", mount_point / "outbox/file"
    while not is_stopped.is_set():
        os.rename(source, destination)
        source, destination = destination, source


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        mount_point = cluster.start_mount("mount", is_warm=False)
        for name in ("inbox", "outbox", "running", "finished", "running/run"):
            (mount_point / name).mkdir()
        (mount_point / "inbox/file").touch()
        (mount_point / "running/run/result").write_text("42")
        is_stopped = multiprocessing.Event()
        renamer = multiprocessing.Process(
            target=rename_unrelated_file, args=(mount_point, is_stopped), daemon=True
        )
        if not IS_CONTROL:
            renamer.start()
        client = fairfs.Client(timeout_s=30)
        source, destination = "running/run", "finished/run"
        error_counts = collections.Counter()
        for _ in range(MOVE_COUNT):
            client.rename("/" + source, "/" + destination)
            try:
                assert (mount_point / destination / "result").read_text() == "42"
            except OSError as error:
                error_counts[errno.errorcode[error.errno]] += 1
            source, destination = destination, source
        is_stopped.set()
        if not IS_CONTROL:
            renamer.join(10)
    print(f"expected: all {MOVE_COUNT} reads succeed")
    print(f"got these errors: {dict(error_counts)}")
    return 1 if error_counts else 0


if __name__ == "__main__":
    sys.exit(main())
