"""B2, M2, WRONG5: sendfile returns old data after another mount's write has been acknowledged.

The writer loses the metadata servers, and the storage servers lose them about 1.5 s later. The reader never
does. --control cuts off the writer and the storage servers at the same time.
"""
import os
import struct
import sys
import threading
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event

DELAYS_S = [1.6, 1.4, 1.8, 1.5, 1.7, 1.3, 1.9, 2.0] * 2


def run_attempt(name, delay_s):
    """Return (value read, value acknowledged before the read, age in seconds) for each stale read."""
    (writer_mount / name).write_bytes(bytes(8192))
    writer = os.open(writer_mount / name, os.O_WRONLY)
    sink = os.memfd_create("sink")
    acknowledgement_times, stale_reads, is_stopped = [0], [], threading.Event()

    def write_values():
        while not is_stopped.wait(0.01):
            os.pwrite(writer, struct.pack("<Q", len(acknowledgement_times)), 0)
            acknowledgement_times.append(time.monotonic())

    def read_values():
        reader = os.open(reader_mount / name, os.O_RDONLY)
        while not is_stopped.wait(0.005):
            expected, start_time = len(acknowledgement_times) - 1, time.monotonic()
            os.lseek(sink, 0, os.SEEK_SET)
            os.sendfile(sink, reader, 0, 8)
            value = struct.unpack("<Q", os.pread(sink, 8, 0))[0]
            if value < expected:
                stale_reads.append((value, expected, round(start_time - acknowledgement_times[value + 1], 3)))
        os.close(reader)

    threads = [threading.Thread(target=write_values), threading.Thread(target=read_values)]
    threads[0].start()
    time.sleep(0.5)
    cluster.cut_links(["c0"] + (cluster.storage_nodes if delay_s == 0 else []), cluster.metadata_nodes)
    threads[1].start()
    time.sleep(delay_s)
    cluster.cut_links(cluster.storage_nodes, cluster.metadata_nodes)
    time.sleep(5 - delay_s)
    cluster.restore_links()
    time.sleep(2)  # The writer may still take the leader for absent.
    is_stopped.set()
    for thread in threads:
        thread.join(60)
    os.close(writer), os.close(sink)
    return stale_reads


enter_private_namespaces()
with NamespaceCluster(3, 2, "64MiB", uses_tmpfs=True) as cluster:
    writer_mount, reader_mount = cluster.start_mount("c0"), cluster.start_mount("c1")
    for number, delay_s in enumerate([0] * 8 if "--control" in sys.argv else DELAYS_S):
        stale_reads = run_attempt(f"file-{number}", delay_s)
        log_event(
            f"delay {delay_s} s: expected no stale read; got {len(stale_reads)}: {stale_reads[-1:]}"
        )
        if stale_reads:
            break
        cluster.poll_problems(30)
        time.sleep(2)
sys.exit(bool(stale_reads))
