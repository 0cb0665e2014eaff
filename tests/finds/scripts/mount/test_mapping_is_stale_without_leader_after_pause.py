"""Without a leader, page reads of a file that has another writer must wait.

Mount A has a file mapped, and is paused for longer than its lease. Mount B opens the file for writing. Then
the metadata servers are paused, and A continues. After 9 s, B overwrites a value 5 times, and A reads the
mapping after each acknowledgement. With --control, B opens the file before A is paused.
"""
import mmap
import multiprocessing
import os
import time

from harness.local_cluster import LocalCluster
from harness.processes import pause_processes
from harness.script import IS_CONTROL, exit_with_verdict


def serve_reads(path, connection):
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        while connection.recv():
            connection.send(mapping[0])


with LocalCluster() as cluster:
    reader_mount, writer_mount = cluster.start_mount("a"), cluster.start_mount("b")
    (writer_mount / "file").write_bytes(bytes(1 << 20))
    time.sleep(1)
    connection, reader_connection = multiprocessing.Pipe()
    reader = multiprocessing.Process(target=serve_reads, args=(reader_mount / "file", reader_connection))
    reader.start()

    def read_value():
        """Returns None if the read waits."""
        connection.send(True)
        return connection.recv() if connection.poll(3) else None

    assert read_value() == 0
    if IS_CONTROL:
        descriptor = os.open(writer_mount / "file", os.O_WRONLY)
    reader_mount_pid = cluster.mount_processes[reader_mount].pid
    stale_reads = []
    mount_pause = pause_processes(reader_mount_pid)
    mount_pause.__enter__()
    time.sleep(3.5)
    if not IS_CONTROL:
        descriptor = os.open(writer_mount / "file", os.O_WRONLY)
    os.pwrite(descriptor, b"\0", 0)
    with pause_processes(*cluster.list_daemon_pids("metadata")):
        mount_pause.__exit__(None, None, None)
        time.sleep(9)
        for value in range(1, 6):
            assert os.pwrite(descriptor, bytes([value]), 0) == 1
            observed = read_value()
            if observed is None:
                break
            if observed != value:
                stale_reads.append((value, observed))
    connection.send(False)
    reader.join(30)
    os.close(descriptor)
    print(
        "expected each read to wait or return the acknowledged value; got stale (acknowledged, read) pairs"
        f" {stale_reads}"
    )
exit_with_verdict(bool(stale_reads))
