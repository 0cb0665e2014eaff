"""A read() on the same mount whose buffer is a shared mapping must reach the mapped file.

A process maps an existing 32 MiB file and reads another file into it with one call, while a second job keeps
the modelled disks busy, so the kernel needs over 1.5 s to pin the pages. 0.7 s into the call, another process
maps the file read-only. With --control, that mmap is left out. With --limit, a job limit replaces the load.
"""
import mmap
import multiprocessing
import os
import subprocess
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

SIZE, PAGE_SIZE = 32 * MIB, 4096


def map_file(path):
    with open(path, "rb") as file:
        time.sleep(0.7)
        if not IS_CONTROL:
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ).close()


def start_checkpoint(cluster, mount):
    cluster.run("job", "set", "ocean", "--weight", "30")
    command = ["fio", "--name=c", f"--directory={mount}", "--rw=write", "--bs=4M", "--size=8M", "--numjobs=8"]
    command += ["--thread", "--time_based", "--runtime=40"]
    return subprocess.Popen(command, env=dict(os.environ, FAIRFS_JOB="ocean"), stdout=subprocess.DEVNULL)


with LocalCluster(disk_size="256MiB", options=["--disk-model"]) as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    expected = os.urandom(SIZE)
    (mount_b / "source").write_bytes(expected)
    (mount_b / "destination").write_bytes(b"\1" * SIZE)
    if "--limit" in sys.argv:
        cluster.run("job", "set", "user.0", "--limit", "8MiB/s")
    writers = [] if "--limit" in sys.argv else [start_checkpoint(cluster, mount_b)]
    time.sleep(4)
    mapper = multiprocessing.Process(target=map_file, args=(mount_a / "destination",))
    with open(mount_a / "destination", "r+b", 0) as destination, open(mount_a / "source", "rb", 0) as source:
        mapper.start()
        with mmap.mmap(destination.fileno(), 0) as mapping:
            start_time = time.monotonic()
            byte_count = source.readinto(mapping)
            print(f"read returned {byte_count} after {time.monotonic() - start_time:.1f} s")
            for writer in writers:
                writer.kill()
                writer.wait()
            mapping.flush()
        os.fsync(destination.fileno())
    mapper.join()
    stored = cluster.read_file("/destination")
wrong_count = sum(stored[i : i + PAGE_SIZE] != expected[i : i + PAGE_SIZE] for i in range(0, SIZE, PAGE_SIZE))
print(f"expected 0 wrong pages after msync, fsync and close, got {wrong_count} of {SIZE // PAGE_SIZE}")
exit_with_verdict(wrong_count != 0)
