"""C3, C8: an O_APPEND write lands inside the file, in a range that another mount has already read as a hole.

The appender is cut off from storage for 0.4 s in the middle of a stream of appends, while the other mount
extends the file with fallocate. --control extends it with ftruncate.
"""
import os
import sys
import threading
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

RECORD = b"0123456789abcde\n"
GAP_SIZE = 4096


def append_records():
    with open(first_path, "ab", 0) as file:
        while not is_stopped.is_set():
            file.write(RECORD)


enter_private_namespaces()
with NamespaceCluster(3, 2, "128MiB", uses_tmpfs=True) as cluster:
    first_path, second_path = cluster.start_mount("c0") / "log", cluster.start_mount("c1") / "log"
    descriptor = os.open(second_path, os.O_RDWR | os.O_CREAT)
    is_stopped, changed_ranges = threading.Event(), []
    appender = threading.Thread(target=append_records)
    appender.start()
    for attempt_count in range(1, 41):
        time.sleep(0.3)
        cluster.cut_links(["c0"], cluster.storage_nodes, is_two_way=False)
        time.sleep(0.1)
        size = os.fstat(descriptor).st_size
        if "--control" in sys.argv:
            os.ftruncate(descriptor, size + GAP_SIZE)
        else:
            os.posix_fallocate(descriptor, size, GAP_SIZE)
        restorer = threading.Timer(0.3, cluster.restore_links)  # The read may wait for the append.
        restorer.start()
        first_data = os.pread(descriptor, GAP_SIZE, size)
        restorer.join()
        time.sleep(0.7)
        second_data = os.pread(descriptor, GAP_SIZE, size)
        if first_data == bytes(GAP_SIZE) and second_data != first_data:
            changed_ranges.append((size, second_data[:20]))
    is_stopped.set()
    appender.join(30)
    os.close(descriptor)
    print(
        "expected: no append below the size; "
        f"got: {len(changed_ranges)} of {attempt_count}: {changed_ranges[:1]}"
    )
sys.exit(bool(changed_ranges))
