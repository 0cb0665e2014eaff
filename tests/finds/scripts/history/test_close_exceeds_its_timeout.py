"""On a client that is cut off, fairfs_close with a timeout of 2 s takes 4 s if the handle has ever set a
lock.

With --control the handle sets no lock.
"""
import sys
import time

import library_client
from namespace_cluster import Cluster, enter_private_namespaces

TIMEOUT_S = 2


def main():
    enter_private_namespaces()
    with Cluster(storage_count=2, client_count=1) as cluster:
        with cluster.use_network_of("c0"):
            client = library_client.Client(cluster.config_path)
        file = client.open_file("/file", library_client.WRITE | library_client.CREATE)
        if "--control" not in sys.argv:
            file.set_lock(library_client.LOCK_EXCLUSIVE)
            file.set_lock(library_client.UNLOCK)
        cluster.cut_links(["c0"], cluster.nodes)
        start_time = time.monotonic()
        try:
            file.close(timeout_ms=TIMEOUT_S * 1000)
        except OSError as error:
            print(error)
        duration_s = time.monotonic() - start_time
    print(f"expected fairfs_close to return after {TIMEOUT_S + 0.02} s at most; got {duration_s:.2f} s")
    return 1 if duration_s > TIMEOUT_S + 1 else 0


if __name__ == "__main__":
    sys.exit(main())
