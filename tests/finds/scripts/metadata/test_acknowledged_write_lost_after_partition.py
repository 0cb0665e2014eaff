"""A write, fsync and close that succeed just after a network outage of 24 s are lost.

A mount holds two writable descriptors of one file (mode 0644) and is cut off from the metadata servers until
its session has expired. When the network is back, the second descriptor truncates the file and the first one
writes, syncs and closes. --control ends the outage after 10 s, before the session expires.
"""
import os
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, block_group, enter_network_namespace, unblock_group

import fairfs

MOUNT_GID = 4321
DATA = b"new contents" * 400


def sleep_until(end_time):
    time.sleep(max(0, end_time - time.monotonic()))


def main():
    enter_network_namespace()
    with LocalCluster() as cluster:
        mount_point, _ = cluster.add_mount("mount", gid=MOUNT_GID)
        first = os.open(mount_point / "file", os.O_RDWR | os.O_CREAT, 0o644)
        open_time = time.monotonic()  # Keep-alives follow every 4 s.
        second = os.open(mount_point / "file", os.O_RDWR)
        os.pwrite(first, b"old", 0)
        sleep_until(open_time + 4.5)
        block_group(MOUNT_GID, cluster.list_metadata_ports())
        # The keep-alive of 8 s gives up at 28 s, and the next one is sent at 32 s.
        sleep_until(open_time + (14.5 if IS_CONTROL else 28.6))
        unblock_group()
        os.ftruncate(second, 0)
        os.pread(second, 1, 0)
        written_count = os.pwrite(first, DATA, 0)
        os.fsync(first)
        os.close(first)
        os.close(second)
        print(f"pwrite returned {written_count}; fsync and close succeeded")
        time.sleep(5)
        client = fairfs.Client(timeout_s=30)
        size = client.stat("/file").size
        with client.open("/file") as file:
            contents = file.read_at(0, 2 * len(DATA))
        print(f"expected: size {len(DATA)} and the data on another client")
        print(
            f"got: size {size}, a read of {len(contents)} bytes; the writer's mount reads "
            f"{len((mount_point / 'file').read_bytes())} bytes"
        )
    return 0 if size == len(DATA) and contents == DATA else 1


if __name__ == "__main__":
    sys.exit(main())
