"""C9, LOSS21: a client that is partitioned with two of four racks writes under a lock that another client
holds.

--control partitions the client with one rack and a half (4 of 12 servers).
"""
import fcntl
import os
import sys
import threading

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

enter_private_namespaces()
with TmpfsCluster(12, 2, "64MiB", racks=[f"rack-{index // 3}" for index in range(12)]) as cluster:
    first_mount, second_mount = cluster.add_mount("c0"), cluster.add_mount("c1")
    (first_mount / "data").mkdir()
    print(cluster.run_command("layout", "set", "/data", "--servers", "2,3"))
    (first_mount / "data/file").write_bytes(b"initial!")
    first = os.open(first_mount / "data/file", os.O_RDWR)
    second = os.open(second_mount / "data/file", os.O_RDWR)
    fcntl.flock(first, fcntl.LOCK_EX)
    os.pwrite(first, b"first-01", 0)
    side = cluster.storage_nodes[: 4 if "--control" in sys.argv else 6] + ["c0"]
    cluster.cut_links(side, [node for node in cluster.nodes if node not in side])
    cluster.log_event(f"partitioned {side}")
    fcntl.flock(second, fcntl.LOCK_EX)
    cluster.log_event("c1 has the exclusive lock")
    outcomes = []

    def write_under_lost_lock():
        for number in range(2, 5):
            try:
                outcomes.append(os.pwrite(first, b"first-%02d" % number, 0))
            except OSError as error:
                outcomes.append(error)
            cluster.log_event(f"write {number} of c0 returned {outcomes[-1]}")

    writer = threading.Thread(target=write_under_lost_lock)
    writer.start()
    writer.join(25)
    cluster.restore_links()
    cluster.log_event("the partition has ended")
    writer.join(30)
    contents = os.pread(second, 8, 0)
    print(f"expected: no write of c0 succeeds, and c1 reads first-01; got: {outcomes}, {contents}")
    os.close(first), os.close(second)
sys.exit(8 in outcomes)
