"""N3, M15: without metadata servers, an overwrite waits if the mount's cluster map is from a past outage.

A rack with half of the servers is down while the mount fetches its map. It returns, and the cluster is
healthy for 30 s. --control mounts after the rack has returned.
"""
import os
import sys
import threading
import time

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

TIMEOUT_S = 30


def restart_servers():
    for node in stopped_nodes:
        cluster.start_daemon(node)
    if problems := cluster.wait_until_healthy(60):
        raise RuntimeError(f"the cluster is not healthy 60 s after the restart: {problems}")
    cluster.log_event("the cluster is healthy")


enter_private_namespaces()
is_control = "--control" in sys.argv
with TmpfsCluster(4, 1, "64MiB", racks=["a", "b", "c", "c"]) as cluster:
    stopped_nodes = ["s2", "s3"]
    cluster.kill_processes(*stopped_nodes)
    time.sleep(4)
    if is_control:
        restart_servers()
    mount = cluster.add_mount("c0")
    (mount / "data").mkdir()
    cluster.run_command("layout", "set", "/data", "--servers", "0,1")
    descriptor = os.open(mount / "data/file", os.O_RDWR | os.O_CREAT)
    os.pwrite(descriptor, b"initial!", 0)
    if not is_control:
        restart_servers()
    for _ in range(30):
        os.pwrite(descriptor, b"healthy!", 0)
        time.sleep(1)
    cluster.kill_processes(*cluster.metadata_nodes)
    cluster.log_event("killed the metadata servers; all 4 storage servers are up")
    time.sleep(5)
    writer = threading.Thread(target=os.pwrite, args=(descriptor, b"outage!!", 0))
    start_time = time.monotonic()
    writer.start()
    writer.join(TIMEOUT_S)
    is_blocked = writer.is_alive()
    print(
        f"expected: the overwrite returns within 3 s; got: {'still blocked' if is_blocked else 'returned'}"
        f" after {time.monotonic() - start_time:.2f} s"
    )
    threading.excepthook = lambda _: None  # The cleanup aborts a blocked write.
sys.exit(is_blocked)
