"""A read with O_DIRECT from a local disk into a shared mapping is lost if the pages are dropped (LOSS8).

Another process maps the file every 20 ms, or with --other-node writes its last byte through another mount.
With --control it uses another file. --large reads 4 MiB at a time, in place of 64 KiB.
"""
import mmap
import multiprocessing
import os
import sys
import tempfile
import time
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

READ_SIZE = 4 << 20 if "--large" in sys.argv else 64 << 10
DURATION_S = 15


def drop_pages(path: Path, deadline: float) -> None:
    with open(path, "r+b", 0) as file:
        while time.monotonic() < deadline:
            if "--other-node" in sys.argv:
                os.pwrite(file.fileno(), b"x", 2 * READ_SIZE - 1)
            else:
                mmap.mmap(file.fileno(), 1).close()
            time.sleep(0.02)


with LocalCluster() as cluster, tempfile.NamedTemporaryFile(dir="/var/tmp") as source:
    contents = [b"a" * READ_SIZE, b"b" * READ_SIZE]
    source.write(b"".join(contents))
    source.flush()
    os.fsync(source.fileno())
    descriptor = os.open(source.name, os.O_RDONLY | os.O_DIRECT)
    first, second = cluster.start_mount("a"), cluster.start_mount("b")
    for name in ("file", "other"):
        (first / name).write_bytes(bytes(2 * READ_SIZE))
    dropped_path = (second if "--other-node" in sys.argv else first) / ("other" if IS_CONTROL else "file")
    end_time = time.monotonic() + DURATION_S
    dropper = multiprocessing.Process(target=drop_pages, args=(dropped_path, end_time))
    dropper.start()
    read_count = lost_count = 0
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), READ_SIZE) as mapping:
        while time.monotonic() < end_time:
            index = read_count % 2
            assert os.preadv(descriptor, [mapping], index * READ_SIZE) == READ_SIZE
            read_count += 1
            lost_count += mapping[:] != contents[index]
    dropper.join()
    print(f"{lost_count} of {read_count} reads were lost")
exit_with_verdict(lost_count != 0)
