"""A read into a mapping must not fail because another descriptor of the mapped file has lost a lock.

One descriptor locks a byte of the file, and the mount is paused until its session expires. Another process
then opens the file, maps it, stores a byte, calls msync, and reads a second file into the mapping. It holds
no lock. With --control, the first descriptor takes no lock.
"""
import fcntl
import mmap
import os
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict, pause_processes


def read_into_mapping(mount):
    with open(mount / "destination", "r+b", 0) as destination, open(mount / "source", "rb", 0) as source:
        with mmap.mmap(destination.fileno(), 0) as mapping:
            mapping[1] = 1
            mapping.flush()
            try:
                print(f"expected 8192 bytes, got {source.readinto(mapping)}", flush=True)
            except OSError as error:
                print(f"expected 8192 bytes, got {error}", flush=True)
                return 1
    return 0


with Cluster(disk_size="128MiB") as cluster:
    mount = cluster.start_mount("a")
    (mount / "source").write_bytes(os.urandom(8192))
    (mount / "destination").write_bytes(bytes(8192))
    with open(mount / "destination", "r+b", 0) as locker:
        if not IS_CONTROL:
            fcntl.lockf(locker, fcntl.LOCK_EX, 1, 100000)
        with pause_processes([cluster.mount_processes[mount].pid]):
            time.sleep(25)
        time.sleep(6)
        if (pid := os.fork()) == 0:
            os._exit(read_into_mapping(mount))
        status = os.waitpid(pid, 0)[1]
exit_with_verdict(status != 0)
