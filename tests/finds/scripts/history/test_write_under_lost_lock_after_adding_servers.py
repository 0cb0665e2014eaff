"""C9, LOSS34: a mount counts the majority of storage servers in a cluster map that it never refreshes.

The cluster grows from 3 to 6 servers while c0 holds a lock. c0 is then partitioned with 2 of the 6 servers.
--control mounts c0 after the servers have been added.
"""
import fcntl
import os
import sys
import threading
import time

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

INITIAL_SERVER_COUNT = 3


class GrowingCluster(TmpfsCluster):
    def _write_config(self):
        super()._write_config()
        self._full_config = self.config_path.read_text()
        sections = self._full_config.split("[[storage]]")
        self.config_path.write_text("[[storage]]".join(sections[: INITIAL_SERVER_COUNT + 1]))
        self.daemon_nodes = self.etcd_nodes + self.metadata_nodes + self.storage_nodes[:INITIAL_SERVER_COUNT]

    def add_servers(self):
        self.config_path.write_text(self._full_config)
        for node in self.storage_nodes[INITIAL_SERVER_COUNT:]:
            self.start_daemon(node)
        if problems := self.wait_until_healthy(60):
            raise RuntimeError(f"the cluster is not healthy 60 s after adding servers: {problems}")
        self.log_event(f"the cluster is healthy with {len(self.storage_nodes)} servers")


enter_private_namespaces()
is_control = "--control" in sys.argv
with GrowingCluster(6, 2, "64MiB") as cluster:
    if is_control:
        cluster.add_servers()
    first_mount, second_mount = cluster.add_mount("c0"), cluster.add_mount("c1")
    (first_mount / "data").mkdir()
    cluster.run_command("layout", "set", "/data", "--servers", "0,1")
    (first_mount / "data/file").write_bytes(b"initial!")
    first = os.open(first_mount / "data/file", os.O_RDWR)
    second = os.open(second_mount / "data/file", os.O_RDWR)
    fcntl.flock(first, fcntl.LOCK_EX)
    if not is_control:
        cluster.add_servers()
    for _ in range(30):
        os.pwrite(first, b"first-01", 0)
        time.sleep(1)
    side = ["s0", "s1", "c0"]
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
    writer.join(15)
    cluster.restore_links()
    cluster.log_event("the partition has ended")
    writer.join(30)
    contents = os.pread(second, 8, 0)
    print(f"expected: no write of c0 succeeds, and c1 reads first-01; got: {outcomes}, {contents}")
    os.close(first), os.close(second)
sys.exit(8 in outcomes)
