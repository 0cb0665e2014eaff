"""Data that write(), fsync() and close() acknowledged after a session expiry is missing from the file.

A mount has two writable descriptors of one file and is cut off for 22.5 s. It then truncates the file, and
writes a header through the newer descriptor and the body through the older one. With --control the partition
lasts 10 s, so the session does not expire.
"""
import os
import sys
import time

from namespace_cluster import Cluster, enter_private_namespaces

HEADER, BODY = b"h" * 100, b"b" * 100000
CONTENTS = HEADER + BODY


def main():
    enter_private_namespaces()
    partition_s = 10 if "--control" in sys.argv else 22.5
    with Cluster(storage_count=3, client_count=2) as cluster:
        writer_path, reader_path = cluster.add_mount("c0") / "output", cluster.add_mount("c1") / "output"
        # The first open starts the keep-alive timer, whose period is 4 s.
        older_descriptor = os.open(writer_path, os.O_WRONLY | os.O_CREAT)
        open_time = time.monotonic()
        newer_descriptor = os.open(writer_path, os.O_WRONLY)
        os.pwrite(older_descriptor, b"old contents", 0)
        # The keep-alive that starts at 4 s fails at 24 s, and the next one starts at 28 s.
        time.sleep(max(0, open_time + 2 - time.monotonic()))
        cluster.cut_links(["c0"], cluster.nodes, "reset")
        time.sleep(max(0, open_time + 2 + partition_s - time.monotonic()))
        cluster.restore_links()

        os.ftruncate(newer_descriptor, 0)
        os.pwrite(newer_descriptor, HEADER, 0)
        written_count = os.pwrite(older_descriptor, BODY, len(HEADER))
        os.fsync(older_descriptor)
        os.close(older_descriptor)
        os.close(newer_descriptor)
        print(
            f"write returned {written_count}; fsync and close succeeded at"
            f" {time.monotonic() - open_time:.1f} s"
        )
        time.sleep(6)
        results = {"the writer's mount": writer_path.read_bytes(), "another mount": reader_path.read_bytes()}
        for name, contents in results.items():
            print(
                f"{name}: expected {len(CONTENTS)} bytes, read {len(contents)}; stat gives "
                f"{reader_path.stat().st_size}"
            )
        print("ls:", cluster.run_command("ls", "-l", "/")[1], "| fsck:", cluster.run_command("fsck")[1])
    return 1 if any(contents != CONTENTS for contents in results.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
