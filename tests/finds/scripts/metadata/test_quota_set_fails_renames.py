"""While `quota set --project` counts a tree, renames of directories inside that tree fail with EXDEV.

--control runs the same load during `fairfs find` instead.
"""
import collections
import errno
import sys
import threading
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs

WORKER_COUNT = 8
DEPTH = 30


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        error_counts = collections.Counter()
        is_stopped = threading.Event()
        is_ready = threading.Barrier(WORKER_COUNT + 1)

        def rename_directory(directory):
            client = fairfs.Client(timeout_s=30)
            source, destination = directory + "/a", directory + "/b"
            client.make_directories(source + "/child")
            is_ready.wait()
            while not is_stopped.is_set():
                try:
                    client.rename(source, destination)
                    source, destination = destination, source
                except OSError as error:
                    error_counts[errno.errorcode[error.errno]] += 1

        threads = [
            threading.Thread(target=rename_directory, args=(f"/ocean/{index}" + "/d" * DEPTH,))
            for index in range(WORKER_COUNT)
        ]
        for thread in threads:
            thread.start()
        is_ready.wait()
        for _ in range(5):
            if IS_CONTROL:
                cluster.run("find", "/ocean")
            else:
                cluster.run("quota", "set", "--project", "/ocean", "--bytes", "1TiB")
                cluster.run("quota", "remove", "--project", "/ocean")
            time.sleep(0.2)
        is_stopped.set()
        for thread in threads:
            thread.join()
    print("expected: no rename within one directory fails")
    print("got these errors:", dict(error_counts))
    return 1 if error_counts else 0


if __name__ == "__main__":
    sys.exit(main())
