"""Reads from mount b into a mapping on mount a, while pages are dropped. Checks the stored data too.

--same-file reads from the mapped file. --other-node drops the pages by writes through b.
Mount b has its own device node for /dev/fuse, as in a container. With --control both use the same node.
"""
import mmap
import multiprocessing
import os
import stat
import subprocess
import sys
import time
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_verdict

SIZE = 256 << 10


def drop_pages(path: Path, deadline: float) -> None:
    with open(path, "r+b", 0) as file:
        while time.monotonic() < deadline:
            if "--other-node" in sys.argv:
                os.pwrite(file.fileno(), b"x", 4 * SIZE - 1)
            else:
                mmap.mmap(file.fileno(), 1).close()
            time.sleep(0.02)


def read_repeatedly(first: Path, second: Path, deadline: float) -> None:
    source = os.open(second / ("file" if "--same-file" in sys.argv else "source"), os.O_RDONLY)
    checker = os.open(second / "file", os.O_RDONLY)
    counts = dict(reads=0, lost=0, unstored=0, errors=0, longest_s=0)
    with open(first / "file", "r+b") as file, mmap.mmap(file.fileno(), SIZE) as mapping:
        while time.monotonic() < deadline:
            index = counts["reads"] % 2
            counts["reads"] += 1
            start_time = time.monotonic()
            try:
                assert os.preadv(source, [mapping], (index + 1) * SIZE) == SIZE
            except OSError as error:
                counts["errors"] += 1
                print(error)
                continue
            counts["longest_s"] = max(counts["longest_s"], time.monotonic() - start_time)
            expected = b"ab"[index:index + 1] * SIZE
            counts["lost"] += mapping[:] != expected
            mapping.flush()
            counts["unstored"] += os.pread(checker, SIZE, 0) != expected
    print(counts, flush=True)
    os._exit(bool(counts["lost"] or counts["unstored"] or counts["errors"]))


enter_private_namespaces()
with LocalCluster() as cluster:
    if not IS_CONTROL:
        device = cluster.directory / "devices"
        device.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "devices", device], check=True)
        cluster.cleanup.callback(subprocess.run, ["umount", "-l", device])
        os.mknod(device / "fuse", stat.S_IFCHR | 0o600, os.stat("/dev/fuse").st_rdev)
    first = cluster.start_mount("a")
    if not IS_CONTROL:
        subprocess.run(["mount", "--bind", device / "fuse", "/dev/fuse"], check=True)
    second = cluster.start_mount("b")
    for name in ("file", "source"):
        (first / name).write_bytes(bytes(SIZE) + b"a" * SIZE + b"b" * SIZE + bytes(SIZE))
    deadline = time.monotonic() + 20
    dropping_root = second if "--other-node" in sys.argv else first
    workers = [multiprocessing.Process(target=read_repeatedly, args=(first, second, deadline)),
               multiprocessing.Process(target=drop_pages, args=(dropping_root / "file", deadline))]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join(40)
    statuses = [worker.exitcode for worker in workers]
    print("exit statuses:", statuses, flush=True)
exit_with_verdict(statuses != [0, 0])
