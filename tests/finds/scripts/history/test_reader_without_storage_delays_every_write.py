"""A lease holder that is cut off from the storage servers delays each write of another mount, not only one.

With --control the holder is cut off from all nodes.
"""
import os
import sys
import threading
import time

import history_worker
from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

PARTITION_S = 25


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=3, client_count=2) as cluster:
        writer = os.open(cluster.start_mount("c0") / "file", os.O_WRONLY | os.O_CREAT)
        os.pwrite(writer, bytes(4096), 0)
        history_worker.MOUNT_POINT = str(cluster.start_mount("c1"))
        reader = history_worker.MountFile("/file", library_client.READ)
        reader.map_file(4096)
        stop_event = threading.Event()

        def read_mapping():
            while not stop_event.wait(0.01):
                reader.read_mapping(0, 8)

        thread = threading.Thread(target=read_mapping)
        thread.start()
        time.sleep(0.5)
        cluster.cut_links(["c1"], cluster.nodes if "--control" in sys.argv else cluster.storage_nodes)
        durations, deadline = [], time.monotonic() + PARTITION_S
        while (start_time := time.monotonic()) < deadline:
            os.pwrite(writer, b"x" * 4096, 0)
            durations.append(time.monotonic() - start_time)
            time.sleep(0.05)
        cluster.restore_links()
        stop_event.set()
        thread.join()
        reader.close()
        os.close(writer)
    long_durations = [round(duration, 2) for duration in durations if duration > 1]
    print(
        f"expected one delay of at most 2.64 s in {PARTITION_S} s; got {len(durations)} writes, with delays"
        f" of {long_durations} s"
    )
    return 1 if sum(long_durations) > 2 * 2.64 else 0


if __name__ == "__main__":
    sys.exit(main())
