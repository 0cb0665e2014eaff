"""A descriptor must stay usable after a session expiry, and its writes must reach other mounts' mappings.

An ordinary user creates a file with mode 0444 and keeps it open for writing, as `cp` of a read-only file and
git do. Its mount is paused for 25 s. Afterwards it writes to a new segment. Two minutes later, it overwrites
a page that mount B has mapped. With --control the mode is 0644. The script needs root, and takes about 160 s.
"""
import mmap
import multiprocessing
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

USER_ID = 54321


def serve_writes(path, connection):
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o644 if IS_CONTROL else 0o444)
    while message := connection.recv():
        try:
            connection.send(os.pwrite(descriptor, *message))
        except OSError as error:
            connection.send(error.strerror)


with LocalCluster() as cluster:
    writer_mount, reader_mount = cluster.start_mount("a"), cluster.start_mount("b")
    (writer_mount / "directory").mkdir()
    (writer_mount / "directory").chmod(0o777)
    connection, writer_connection = multiprocessing.Pipe()
    writer = multiprocessing.Process(
        target=serve_writes, args=(writer_mount / "directory/file", writer_connection)
    )
    writer.start()

    def write_data(data, offset):
        connection.send((data, offset))
        return connection.recv()

    assert write_data(b"old", 0) == 3
    with cluster.pause(writer_mount.name):
        time.sleep(25)
    time.sleep(2)
    extension_result = write_data(b"end", 1 << 30)
    print(f"write to a new segment: expected 3, got {extension_result!r}")
    time.sleep(122)
    with open(reader_mount / "directory/file", "rb") as file, mmap.mmap(
        file.fileno(), 3, prot=mmap.PROT_READ
    ) as mapping:
        assert mapping[:] == b"old"
        assert write_data(b"new", 0) == 3
        time.sleep(5)
        mapped_data = mapping[:]
        print(
            f"mapping, 5 s after the write: expected b'new', got {mapped_data}; pread gives"
            f" {os.pread(file.fileno(), 3, 0)}"
        )
    connection.send(None)
    writer.join()
exit_with_verdict(extension_result != 3 or mapped_data != b"new")
