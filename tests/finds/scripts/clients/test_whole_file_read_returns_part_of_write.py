"""File.read() and fsspec's cat return the first part of one atomic write as the whole file.

Each file has 1,000 bytes, which another process overwrites with one write of 2,000 bytes. A result must be
either version. --control reads with read_at(0, 65536).
"""
import collections
import os
import signal
import time

from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison
from harness.users import UserProcess

OLD_DATA, NEW_DATA = b"o" * 1000, b"n" * 2000
FILE_COUNT = 300


def overwrite_files() -> None:
    for index in range(FILE_COUNT):
        with filesystem.client.open(f"/{index}", "r+") as file:
            time.sleep(0.02)
            file.write_at(0, NEW_DATA)


def read_file(path: str, uses_cat: bool) -> bytes:
    if uses_cat and not IS_CONTROL:
        return filesystem.cat(path)
    with filesystem.client.open(path) as file:
        return file.read_at(0, 65536) if IS_CONTROL else file.read()


with LocalCluster(disk_size="256MiB") as cluster:
    filesystem = create_file_system()
    filesystem.pipe({f"/{index}": OLD_DATA for index in range(FILE_COUNT)})
    writer = UserProcess(0, overwrite_files)
    counts: collections.Counter[str] = collections.Counter()
    end_time = time.monotonic() + 100
    for index in range(FILE_COUNT):
        data = OLD_DATA
        while data == OLD_DATA and time.monotonic() < end_time:
            data = read_file(f"/{index}", uses_cat=index % 2 == 0)
        is_whole = data in (OLD_DATA, NEW_DATA)
        counts["whole" if is_whole else f"{['cat', 'read'][index % 2]}: {len(data)} of {set(data)}"] += 1
    os.kill(writer.pid, signal.SIGKILL)
    writer.wait_for_outcome()
    exit_with_comparison("only whole versions", dict(counts), set(counts) != {"whole"})
