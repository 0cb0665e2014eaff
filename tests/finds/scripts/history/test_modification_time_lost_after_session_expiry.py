"""Fsync() and close() that wait out a 26 s partition succeed, but the file keeps its old
modification time.

With --control the partition lasts 10 s.
"""
import os
import sys
import threading
import time

from namespace_cluster import Cluster, enter_private_namespaces

OLD_TIME_S = 1_000_000_000


def main():
    enter_private_namespaces()
    with Cluster(storage_count=2, client_count=2) as cluster:
        writer_path, reader_path = cluster.add_mount("c0") / "file", cluster.add_mount("c1") / "file"
        writer_path.write_bytes(b"old contents")
        os.utime(writer_path, (OLD_TIME_S, OLD_TIME_S))
        descriptor = os.open(writer_path, os.O_WRONLY)
        write_time = time.time()
        os.pwrite(descriptor, b"new contents", 0)
        cluster.cut_links(["c0"], cluster.nodes)
        threading.Timer(10 if "--control" in sys.argv else 26, cluster.restore_links).start()
        os.fsync(descriptor)
        os.close(descriptor)
        time.sleep(8)
        contents, modification_time = reader_path.read_bytes(), reader_path.stat().st_mtime
    print(
        f"contents {contents}; expected a modification time of {write_time:.0f}, got {modification_time:.0f}"
    )
    return 1 if modification_time < write_time - 1 else 0


if __name__ == "__main__":
    sys.exit(main())
