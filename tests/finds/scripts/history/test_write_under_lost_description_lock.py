"""C9, LOSS21: after the loss of an F_OFD_SETLKW lock, a write through a second descriptor replaces the next
holder's data.

--control locks with F_SETLKW.
"""
import fcntl
import os
import struct
import sys

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

enter_private_namespaces()
with NamespaceCluster(3, 2, "64MiB", uses_tmpfs=True) as cluster:
    first_path, second_path = cluster.start_mount("c0") / "state", cluster.start_mount("c1") / "state"
    first_path.write_bytes(b"old")
    locked, other = os.open(first_path, os.O_RDWR), os.open(first_path, os.O_RDWR)
    command = fcntl.F_SETLKW if "--control" in sys.argv else fcntl.F_OFD_SETLKW
    lock = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
    fcntl.fcntl(locked, command, lock)
    cluster.cut_links(["c0"], cluster.daemon_nodes)
    with open(second_path, "r+b", 0) as next_holder:
        fcntl.fcntl(next_holder, command, lock)
        next_holder.write(b"new")
        cluster.restore_links()
        try:
            outcome = os.pwrite(other, b"bad", 0)
        except OSError as error:
            outcome = error
        contents = os.pread(next_holder.fileno(), 100, 0)
    os.close(locked), os.close(other)
    print(f"expected: EIO and b'new'; got: {outcome} and {contents}")
sys.exit(contents != b"new")
