"""No late write may undo an acknowledged truncation.

A process on mount A stores bytes in a shared mapping. Afterwards mount B truncates the file to 0 and checks
its size. A store in a mapping cannot extend a file, so the size must be 0 in any order of the two. The same
steps first run on the local file system. There is no fault. With --control, A calls msync before the
truncation.
"""
import mmap
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict


def measure_size_after_truncation(mapper_path, truncater_path):
    mapper_path.write_bytes(b"o" * MIB)
    with open(mapper_path, "r+b") as file, mmap.mmap(file.fileno(), MIB) as mapping:
        mapping[MIB - 5 :] = b"dirty"
        if IS_CONTROL:
            mapping.flush()
        os.truncate(truncater_path, 0)
        return len(truncater_path.read_bytes())


with LocalCluster() as cluster:
    local_size = measure_size_after_truncation(cluster.directory / "file", cluster.directory / "file")
    size = measure_size_after_truncation(cluster.start_mount("a") / "file", cluster.start_mount("b") / "file")
    print(f"expected size 0 (local file system: {local_size}), got {size}")
exit_with_verdict(size != 0)
