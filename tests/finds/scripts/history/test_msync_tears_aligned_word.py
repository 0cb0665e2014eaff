"""One aligned 8-byte store to a shared mapping is written back in parts, so a reader sees a value that was
never stored.

The writer's link to the storage servers loses packets.
With --control the two values differ only in adjacent bytes.
With --other-writer the readers have the file open for writing.
"""
import collections
import ctypes
import os
import struct
import sys
import threading
import time

import history_worker
from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces


def main():
    enter_private_namespaces()
    values = (0x0101, 0x0202) if "--control" in sys.argv else (0x0100000001, 0x0200000002)
    with NamespaceCluster(storage_count=2, client_count=2) as cluster:
        history_worker.MOUNT_POINT = str(cluster.start_mount("c0"))
        writer = history_worker.MountFile(
            "/file", library_client.READ | library_client.WRITE | library_client.CREATE
        )
        writer.write_at(0, struct.pack("<Q4088x", values[0]))
        address = writer.map_file(4096, protection=3)
        reader_path = cluster.start_mount("c1") / "file"
        cluster.cut_links(["c0"], cluster.storage_nodes, "lossy", is_two_way=False)
        value_counts, deadline = collections.Counter(), time.monotonic() + 30

        def read_values():
            descriptor = os.open(reader_path, os.O_RDWR if "--other-writer" in sys.argv else os.O_RDONLY)
            while time.monotonic() < deadline:
                value_counts[struct.unpack("<Q", os.pread(descriptor, 8, 0))[0]] += 1
            os.close(descriptor)

        threads = [threading.Thread(target=read_values) for _ in range(3)]
        for thread in threads:
            thread.start()
        store_count = 0
        while time.monotonic() < deadline:
            store_count += 1
            ctypes.c_uint64.from_address(address).value = values[store_count % 2]
            history_worker.libc.msync(ctypes.c_void_p(address), ctypes.c_size_t(4096), 4)  # MS_SYNC
        for thread in threads:
            thread.join()
        cluster.restore_links()
        writer.close()
    print(
        f"{store_count} stores; expected only {[hex(value) for value in values]}, got "
        f"{ {hex(value): count for value, count in value_counts.items()} }"
    )
    return 1 if set(value_counts) - set(values) else 0


if __name__ == "__main__":
    sys.exit(main())
