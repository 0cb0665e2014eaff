"""N3, B4: after one append, reads of the holes of a file wait for a metadata leader and for idle writers.

No write is in flight: the append, an ftruncate and an fsync have ended before the reader opens the file.
--control writes the header with pwrite.
"""
import os
import signal
import sys
import threading
import time

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

MIB = 1 << 20
OUTAGE_S = 12
MAX_WAIT_S = 5


def create_sparse_file(path):
    """Return a descriptor that stays open for writing."""
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    with open(path, "r+b" if "--control" in sys.argv else "ab", 0) as file:
        file.write(b"header\n")
    os.ftruncate(descriptor, 8 * MIB)
    os.pwrite(descriptor, b"data", 4 * MIB)
    os.fsync(descriptor)
    return descriptor


def measure_read(descriptor):
    """Return the seconds for a read of 4 bytes of data and the hole after them."""
    start_time = time.monotonic()
    assert os.pread(descriptor, 4096, 4 * MIB) == b"data".ljust(4096, b"\0")
    return round(time.monotonic() - start_time, 2)


def open_reader(path):
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
    assert os.pread(descriptor, 4, 4 * MIB) == b"data"  # Caches the layout.
    return descriptor


enter_private_namespaces()
with TmpfsCluster(3, 2, "128MiB") as cluster:
    writer_mount, reader_mount = cluster.add_mount("c0"), cluster.add_mount("c1")
    waits_s = {}
    create_sparse_file(writer_mount / "first")
    reader = open_reader(reader_mount / "first")
    cluster.kill_processes(*cluster.metadata_nodes)
    restarter = threading.Timer(OUTAGE_S, lambda: [cluster.start_daemon(n) for n in cluster.metadata_nodes])
    restarter.start()
    waits_s["no leader"] = measure_read(reader)
    restarter.join()
    cluster.wait_until_healthy(30)
    create_sparse_file(writer_mount / "second")
    reader = open_reader(reader_mount / "second")
    cluster.signal_process("c0", signal.SIGKILL)
    time.sleep(4)  # Its leases have expired.
    waits_s["dead idle writer"] = measure_read(reader)
    print(f"expected: each read takes under {MAX_WAIT_S} s; got: {waits_s}")
sys.exit(max(waits_s.values()) >= MAX_WAIT_S)
