"""Without any fault, a store that clears a flag is lost if pread has seen another mount set it just before.

Mount c0 sets a byte to 1 with pwrite. Mount c1 polls with pread until it is 1, stores 0 through a shared
mapping, and calls msync. With --control the store also waits until the pwrite has returned.
"""
import mmap
import os
import sys
import threading
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

ROUND_COUNT = 300


def main():
    enter_private_namespaces()
    with NamespaceCluster(3, 2, uses_tmpfs=True) as cluster:
        paths = [cluster.start_mount(node) / "flag" for node in cluster.client_nodes]
        paths[0].write_bytes(bytes(4096))
        producer, consumer = [os.open(path, os.O_RDWR) for path in paths]
        mapping = mmap.mmap(consumer, 4096)
        lost_count = 0
        for _ in range(ROUND_COUNT):
            os.pwrite(producer, b"\0", 0)
            if mapping[0] != 0:
                raise RuntimeError("the mapping lacks an acknowledged write")
            thread = threading.Thread(target=os.pwrite, args=[producer, b"\1", 0])
            thread.start()
            deadline = time.monotonic() + 20
            while os.pread(consumer, 1, 0) != b"\1":
                if time.monotonic() > deadline:
                    raise RuntimeError("the flag was not set in 20 s")
            if "--control" in sys.argv:
                thread.join()
            mapping[0] = 0
            mapping.flush()
            thread.join()
            lost_count += os.pread(producer, 1, 0) != b"\0"
        mapping.close()
    print("expected: the flag is 0 after the msync in each round")
    print(f"got: it is still 1 in {lost_count} of {ROUND_COUNT} rounds")
    return int(lost_count != 0)


if __name__ == "__main__":
    sys.exit(main())
