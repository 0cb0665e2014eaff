"""The reply to a `link` or `chmod` lowers the kernel's size late, which discards dirty mapped pages.

Node 1 appends a record to a file. Node 0 then maps the record, stores into it, and calls msync and fsync.
Another process of node 0, which shares its CPU with busy ones, makes hard links to the file (as `cp -al`
does), or with --chmod sets its mode. It has nice value 19, or 0 with --normal-priority.
With --copy node 0 copies the record with copy_file_range instead of storing.
With --outside-namespace node 0's mount has its own PID namespace, and that process has SCHED_IDLE.
With --keep-open the file stays open on node 0.
With --control it works on another file.
"""
import collections
import mmap
import multiprocessing
import os
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

RECORD_SIZE = 4096
DURATION_S = 40
IS_OUTSIDE_NAMESPACE = "--outside-namespace" in sys.argv
BUSY_PROCESS_COUNT = 24 if "--normal-priority" in sys.argv else 12 if IS_OUTSIDE_NAMESPACE else 4
CPU = sorted(os.sched_getaffinity(0))[os.getpid() % len(os.sched_getaffinity(0))]
OUTCOMES = {0: "kept", 3: "lost", 4: "false end of file", -7: "SIGBUS"}


def use_cpu(deadline):
    os.sched_setaffinity(0, [CPU])
    while time.monotonic() < deadline:
        pass


def change_metadata(path, deadline):
    os.sched_setaffinity(0, [CPU])
    os.nice(0 if "--normal-priority" in sys.argv else 19)
    if IS_OUTSIDE_NAMESPACE:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    while time.monotonic() < deadline:
        if "--chmod" in sys.argv:
            os.chmod(path, 0o644)
        else:
            os.link(path, f"{path}.link")
            os.unlink(f"{path}.link")


def update_record(local_path, remote_path, offset):
    with open(remote_path, "ab") as file:
        file.write(b"o" * RECORD_SIZE)
    if "--copy" in sys.argv:
        with open(local_path, "rb") as file, open(f"{local_path}.copy", "wb") as copy:
            time.sleep(0.1)
            sys.exit(0 if os.copy_file_range(file.fileno(), copy.fileno(), RECORD_SIZE, offset) else 4)
    with open(local_path, "r+b") as file, mmap.mmap(file.fileno(), RECORD_SIZE, offset=offset) as mapping:
        mapping[:] = b"N" * RECORD_SIZE
        time.sleep(0.1)
        mapping.flush()
        os.fsync(file.fileno())
    stored_count = remote_path.read_bytes()[offset:].count(b"N")
    if stored_count != RECORD_SIZE:
        print(f"offset {offset}: expected {RECORD_SIZE} new bytes after msync and fsync, got {stored_count}")
        sys.exit(3)


counts = collections.Counter()
with LocalCluster() as cluster:
    prefix = ["unshare", "--pid", "--fork", "--kill-child"] if IS_OUTSIDE_NAMESPACE else []
    paths = [cluster.start_mount("m0", prefix=prefix) / "data", cluster.start_mount("m1") / "data"]
    changed_path = paths[0].with_name("other") if IS_CONTROL else paths[0]
    paths[0].touch()
    changed_path.touch()
    kept_file = open(paths[0], "rb") if "--keep-open" in sys.argv else None
    deadline = time.monotonic() + DURATION_S
    helpers = [multiprocessing.Process(target=use_cpu, args=(deadline,)) for _ in range(BUSY_PROCESS_COUNT)]
    helpers.append(multiprocessing.Process(target=change_metadata, args=(changed_path, deadline)))
    for helper in helpers:
        helper.start()
    while time.monotonic() < deadline:
        worker = multiprocessing.Process(target=update_record, args=(*paths, counts.total() * RECORD_SIZE))
        worker.start()
        worker.join(120)
        counts[OUTCOMES.get(worker.exitcode, f"exit code {worker.exitcode}")] += 1
    for helper in helpers:
        helper.join(60)
    if kept_file:
        kept_file.close()
    print(dict(counts), "old records in `fairfs get`:", cluster.read_file("/data").count(b"o") // RECORD_SIZE)
exit_with_verdict(counts["kept"] != counts.total())
