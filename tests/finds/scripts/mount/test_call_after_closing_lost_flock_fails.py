"""A process closes the descriptor of its lost flock lock, and its next call through a second one fails.

With --control, each process calls LOCK_UN before the close.
"""
import collections
import fcntl
import mmap
import multiprocessing
import os
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict, pause_processes

PROCESS_COUNT = 10


def store_and_flush(mapping):
    mapping[:] = b"A"
    mapping.flush()


CALLS = {
    "pwrite": lambda path, descriptor, other, mapping: os.pwrite(descriptor, b"A", 0),
    "ftruncate": lambda path, descriptor, other, mapping: os.ftruncate(descriptor, 2),
    "truncate": lambda path, descriptor, other, mapping: os.truncate(path, 2),
    "fallocate": lambda path, descriptor, other, mapping: os.posix_fallocate(descriptor, 0, 8192),
    "fsync": lambda path, descriptor, other, mapping: os.fsync(descriptor),
    "open": lambda path, descriptor, other, mapping: os.open(path, os.O_WRONLY | os.O_TRUNC),
    "copy_file_range": lambda path, descriptor, other, _: os.copy_file_range(other, descriptor, 1, 0, 0),
    "store": lambda path, descriptor, other, mapping: store_and_flush(mapping),
}


def run_holder(path, name, connection):
    path.write_bytes(b"-")
    locker, descriptor = (os.open(path, os.O_RDWR) for _ in range(2))
    other = os.open(path.parent / "source", os.O_RDONLY)
    fcntl.flock(locker, fcntl.LOCK_EX)
    mapping = mmap.mmap(descriptor, 1) if name == "store" else None
    if mapping:
        store_and_flush(mapping)
    connection.send(None)
    connection.recv()
    if IS_CONTROL:
        fcntl.flock(locker, fcntl.LOCK_UN)
    os.close(locker)
    try:
        CALLS[name](path, descriptor, other, mapping)
        connection.send("success")
    except OSError as error:
        connection.send(error.strerror)


with Cluster() as cluster:
    mount = cluster.start_mount("a")
    (mount / "source").write_bytes(b"s")
    holders = []
    for index, name in enumerate([*CALLS] * PROCESS_COUNT):
        connection, child_connection = multiprocessing.Pipe()
        arguments = (mount / f"f{index}", name, child_connection)
        multiprocessing.Process(target=run_holder, args=arguments, daemon=True).start()
        child_connection.close()
        connection.recv()
        holders.append((name, connection))
    with pause_processes([cluster.mount_processes[mount].pid]):
        time.sleep(24)
    time.sleep(3)
    failures = collections.Counter()
    for name, connection in holders:
        connection.send(None)
        try:
            result = connection.recv() if connection.poll(10) else "timeout"
        except EOFError:
            result = "killed"
        if result != "success":
            failures[name, result] += 1
print(f"expected no failure in {PROCESS_COUNT} calls of each kind, got {dict(failures)}")
exit_with_verdict(bool(failures))
