"""During an extending write, another client's stat gives the new size, and a later one on the mount the old.

The storage servers' replies to the writing mount are delayed by 1 s. With --control they are not.
"""
import os
import sys
import threading
import time

from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.waiting import poll_until

OLD_SIZE, NEW_SIZE = 1000, 2000


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=3, client_count=2) as cluster:
        path = cluster.start_mount("c0") / "file"
        with cluster.use_network_of("c1"):
            client = library_client.Client(cluster.config_path)
        writer = os.open(path, os.O_RDWR | os.O_CREAT)
        os.pwrite(writer, b"." * OLD_SIZE, 0)
        reader = os.open(path, os.O_RDONLY)
        os.fstat(reader)
        if "--control" not in sys.argv:
            cluster.cut_links(cluster.storage_nodes, ["c0"], is_two_way=False)
        thread = threading.Thread(target=os.pwrite, args=[writer, b"x" * (NEW_SIZE - OLD_SIZE), OLD_SIZE])
        thread.start()
        timer = threading.Timer(1, cluster.restore_links)
        timer.start()
        if "--control" in sys.argv:
            time.sleep(0.5)
        if not poll_until(lambda: client.get_attributes("/file").size == NEW_SIZE, 10, 0.01):
            raise RuntimeError(f"the other client has not seen size {NEW_SIZE} in 10 s")
        sizes = {"fstat": os.fstat(reader).st_size, "stat": path.stat().st_size}
        sizes["read"] = len(os.pread(reader, 4096, 0))
        thread.join()
        timer.join()
    print(f"after another client's stat gave {NEW_SIZE}, expected the same on the mount; got {sizes}")
    return 0 if set(sizes.values()) == {NEW_SIZE} else 1


if __name__ == "__main__":
    sys.exit(main())
