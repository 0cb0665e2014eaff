"""An O_APPEND write of 8 KiB is split by another mount's append, and fails with EIO, after a 26 s partition.

The record spans two segments on different servers. The node loses the servers of the second one, and 0.5 s
later all nodes. With --control the partition lasts 10 s.
"""
import itertools
import os
import sys
import threading
import time

from namespace_cluster import Cluster, enter_private_namespaces

INITIAL_SIZE = (1 << 20) - 4096


def main():
    enter_private_namespaces()
    with Cluster(storage_count=4, client_count=2) as cluster:
        first_mount, second_mount = cluster.add_mount("c0"), cluster.add_mount("c1")
        (second_mount / "logs").mkdir()
        cluster.run_command("layout", "set", "/logs", "--servers", "0,1")
        (second_mount / "logs/log").write_bytes(b"." * INITIAL_SIZE)
        cluster.run_command("layout", "set", "/logs/log", "--servers", "2,3")
        descriptors = [
            os.open(mount / "logs/log", os.O_WRONLY | os.O_APPEND) for mount in (first_mount, second_mount)
        ]
        results = {}

        def append_record(descriptor, letter):
            try:
                results[letter] = os.write(descriptor, letter.encode() * 8192)
            except OSError as error:
                results[letter] = str(error)

        threads = [threading.Thread(target=append_record, args=pair) for pair in zip(descriptors, "AB")]
        cluster.cut_links(["c0"], ["s2", "s3"])
        threads[0].start()
        time.sleep(0.5)
        cluster.cut_links(["c0"], cluster.nodes)
        threads[1].start()
        time.sleep(10 if "--control" in sys.argv else 26)
        cluster.restore_links()
        for thread in threads:
            thread.join(30)
        for descriptor in descriptors:
            os.close(descriptor)
        tail = (second_mount / "logs/log").read_bytes()[INITIAL_SIZE:]
    runs = [(chr(byte), len(list(group))) for byte, group in itertools.groupby(tail)]
    print(f"expected two whole records of 8192 bytes; got {runs}; write() results: {results}")
    return 0 if sorted(runs) == [("A", 8192), ("B", 8192)] else 1


if __name__ == "__main__":
    sys.exit(main())
