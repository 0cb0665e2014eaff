"""An unlimited job's pread waits for a limited job's page faults if one page of its range has changed.

Node b has written the file and keeps it open. Node a has read the first page through a mapping, and has then
overwritten it with pwrite. On node a, a job with a limit reads later pages through a mapping, and another job
calls pread on an O_RDWR descriptor. With --control, the pwrite has the byte that the page already has.
"""
import os
import subprocess
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

MAX_WAIT_S = 2
MAPPING_PROGRAM = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
mapping.madvise(mmap.MADV_RANDOM)
mapping[0]
mapping.madvise(mmap.MADV_NORMAL)
for offset in range(1 << 19, len(mapping), 4096):
    mapping[offset]
"""

with LocalCluster() as cluster:
    path_a, path_b = [cluster.start_mount(name) / "data" for name in "ab"]
    path_a.write_bytes(b"x" * 8 * MIB)
    cluster.run("job", "set", "limited", "--limit", "64KiB")
    time.sleep(3)  # The storage servers must have the limit before the first page fault.
    writer = os.open(path_b, os.O_WRONLY)
    reader = os.open(path_a, os.O_RDWR)
    os.pwrite(writer, b"y", 8 * MIB - 1)
    process = subprocess.Popen(
        [sys.executable, "-c", MAPPING_PROGRAM, path_a], env=dict(os.environ, FAIRFS_JOB="limited")
    )
    time.sleep(1)  # The page faults start before the first pread.
    os.pwrite(reader, b"x" if IS_CONTROL else b"y", 0)
    durations = []
    try:
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            os.pread(reader, 4 * MIB, 0)
            durations.append(time.monotonic() - start_time)
            time.sleep(0.01)
    finally:
        process.kill()
        process.wait(timeout=30)
print(f"expected no pread over {MAX_WAIT_S} s, got {len(durations)} calls of up to {max(durations):.2f} s")
exit_with_verdict(max(durations) > MAX_WAIT_S)
