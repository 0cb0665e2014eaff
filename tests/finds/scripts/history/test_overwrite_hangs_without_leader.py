"""While all metadata servers are paused, an overwrite waits for the whole outage if a page read of
that range is waiting on the same mount.

The manual lets the page read wait, because another mount has the file open for writing, but not the write.
With --control nothing reads the mapping.
"""
import os
import signal
import sys
import threading
import time

import history_worker
from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

OUTAGE_S = 25
MAX_WRITE_S = 5


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=3, client_count=2) as cluster:
        mount_point = cluster.start_mount("c0")
        history_worker.MOUNT_POINT = str(mount_point)
        (mount_point / "file").write_bytes(bytes(65536))
        writer = os.open(mount_point / "file", os.O_WRONLY)
        other_writer = os.open(cluster.start_mount("c1") / "file", os.O_WRONLY)
        reader = history_worker.MountFile("/file", library_client.READ)
        reader.map_file(65536)
        reader.read_mapping(0, 8)
        durations, end_time = [], time.monotonic() + OUTAGE_S

        def read_mapping():
            while time.monotonic() < end_time and "--control" not in sys.argv:
                reader.read_mapping(0, 8)
                time.sleep(0.05)

        def write_file():
            while (start_time := time.monotonic()) < end_time:
                os.pwrite(writer, b"x" * 4096, 0)
                durations.append(time.monotonic() - start_time)
                time.sleep(0.05)

        threads = [threading.Thread(target=read_mapping), threading.Thread(target=write_file)]
        for thread in threads:
            thread.start()
        for node in cluster.metadata_nodes:
            cluster.send_signal(signal.SIGSTOP, node)
        time.sleep(OUTAGE_S)
        for node in cluster.metadata_nodes:
            cluster.send_signal(signal.SIGCONT, node)
        for thread in threads:
            thread.join(30)
        reader.close()
        os.close(writer)
        os.close(other_writer)
    print(
        f"expected each write to take at most 3 s; got {len(durations)} writes, the longest"
        f" {max(durations):.1f} s"
    )
    return 1 if max(durations) > MAX_WRITE_S else 0


if __name__ == "__main__":
    sys.exit(main())
