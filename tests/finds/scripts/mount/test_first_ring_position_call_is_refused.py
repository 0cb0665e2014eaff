"""The first io_uring call with offset -1 of a descriptor gives EOPNOTSUPP after a call with offset 0.

A program checks a file's magic number with an explicit offset, and then reads the file in one call.
--control checks the magic number with pread. --reused-entry overwrites the first calls' entries.
--reused-descriptor first reads another file with offset -1 and the same descriptor number.
"""
import ctypes
import os
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict
from ring_calls import Ring, build_library

with LocalCluster() as cluster:
    mount = cluster.start_mount("a")
    ring = Ring(build_library(cluster.directory), is_wrapped="--wrapped" in sys.argv)
    (mount / "input").write_bytes(b"x" * 4096)
    magic, buffer = ctypes.create_string_buffer(4), ctypes.create_string_buffer(4096)
    if "--reused-descriptor" in sys.argv:
        with open("/dev/zero", "rb", 0) as zeros:
            ring.read_into(zeros.fileno(), magic, -1)
    with open(mount / "input", "rb", 0) as reader, open(mount / "output", "wb", 0) as writer:
        if IS_CONTROL:
            os.pread(reader.fileno(), 4, 0)
            os.pwrite(writer.fileno(), b"TEMP", 0)
        else:
            ring.read_into(reader.fileno(), magic, 0)
            ring.write_data(writer.fileno(), b"TEMP", 0)
        if "--reused-entry" in sys.argv:
            with open("/dev/zero", "rb", 0) as zeros:
                for _ in range(4096):
                    ring.read_into(zeros.fileno(), magic, 0)
        results = [ring.read_into(reader.fileno(), buffer, -1),
                   ring.write_data(writer.fileno(), b"y" * 4096, -1)]
print(f"read and write with offset -1: expected [4096, 4096], got {results}")
exit_with_verdict(results != [4096, 4096])
