"""C9, B1, LOSS21: an ftruncate that waits for write-behind data runs after its lock is lost.

c0 rewrites a file under a lock (write, then ftruncate) and is cut off for 20 s. c1 gets the lock, and writes
and syncs its data. When c0 returns, its truncation succeeds and removes that data. --control turns
write-behind off. --library makes c0 a library client.
"""
import fcntl
import os
import sys
import threading

from harness import library_client as binding
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event

EXPECTED = b"acknowledged data of the next lock holder"


def rewrite_file():
    try:
        if "--library" in sys.argv:
            file.write_at(0, b"short")
            file.set_size(5)
        else:
            os.pwrite(file.fileno(), b"short", 0)
            file.truncate(5)
        log_event("c0: the truncation succeeded")
    except OSError as error:
        log_event(f"c0: {error}")


enter_private_namespaces()
write_behind_bytes = 0 if "--control" in sys.argv else 1 << 20
with NamespaceCluster(3, 2, "64MiB", uses_tmpfs=True) as cluster:
    second_path = cluster.start_mount("c1") / "state"
    if "--library" in sys.argv:
        with cluster.use_network_of("c0"):
            client = binding.Client(cluster.config_path)
        file = client.open_file("/state", binding.READ | binding.WRITE | binding.CREATE, write_behind_bytes)
        file.write_at(0, b"initial contents")
        file.set_lock(binding.LOCK_EXCLUSIVE)
    else:
        file = open(cluster.start_mount("c0", "-o", f"write_behind={write_behind_bytes}") / "state", "w+b", 0)
        file.write(b"initial contents")
        fcntl.lockf(file, fcntl.LOCK_EX)
    cluster.cut_links(["c0"], cluster.daemon_nodes)
    rewriter = threading.Thread(target=rewrite_file)
    rewriter.start()
    with open(second_path, "r+b", 0) as next_holder:
        fcntl.lockf(next_holder, fcntl.LOCK_EX)
        next_holder.write(EXPECTED)
        os.fsync(next_holder.fileno())
        log_event("c1 has the lock, and its write is acknowledged")
        cluster.restore_links()
        rewriter.join(60)
        contents = os.pread(next_holder.fileno(), 100, 0)
    print(f"expected: {EXPECTED}; got: {contents}")
sys.exit(contents != EXPECTED)
