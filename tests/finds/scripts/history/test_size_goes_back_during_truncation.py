"""While an ftruncate waits for a lease holder, one client's stat gives the new size, and a later fstat on the
truncating mount gives the old one.

The holder is cut off from the storage servers. With --control no link is cut.
"""
import os
import sys
import threading
import time

from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces


def main():
    enter_private_namespaces()
    inversion_counts = []
    with NamespaceCluster(storage_count=2, client_count=2) as cluster:
        first_mount, holder_mount = cluster.start_mount("c0"), cluster.start_mount("c1")
        client = library_client.Client(cluster.config_path)
        for index in range(3):
            descriptor = os.open(first_mount / f"file{index}", os.O_RDWR | os.O_CREAT)
            os.pwrite(descriptor, bytes(2000), 0)
            os.fsync(descriptor)
            holder_descriptor = os.open(holder_mount / f"file{index}", os.O_RDONLY)
            os.lseek(holder_descriptor, 0, os.SEEK_END)
            if "--control" not in sys.argv:
                cluster.cut_links(["c1"], cluster.storage_nodes)
            thread = threading.Thread(target=os.ftruncate, args=[descriptor, 1000])
            thread.start()
            size_pairs = []
            while thread.is_alive():
                time.sleep(0.1)
                size_pairs.append((client.get_attributes(f"/file{index}").size, os.fstat(descriptor).st_size))
            inversion_counts.append(size_pairs.count((1000, 2000)))
            cluster.restore_links()
            os.close(descriptor)
            os.close(holder_descriptor)
            time.sleep(3)
    print(f"expected no fstat of 2000 after a stat of 1000; got {inversion_counts} in three truncations")
    return 1 if any(inversion_counts) else 0


if __name__ == "__main__":
    sys.exit(main())
