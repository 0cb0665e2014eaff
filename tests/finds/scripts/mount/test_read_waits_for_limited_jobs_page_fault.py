"""An unlimited job's pread waits for the page faults of a job with a limit, on idle servers.

Node b has written the file and keeps it open. On node a, a job with a limit reads the file through a
read-only mapping, and another job calls pread on an O_RDWR descriptor. --control opens it with O_RDONLY.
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
for offset in range(0, len(mapping), 4096):
    mapping[offset]
"""

with LocalCluster() as cluster:
    path_a, path_b = [cluster.start_mount(name) / "data" for name in "ab"]
    path_a.write_bytes(b"x" * 8 * MIB)
    cluster.run("job", "set", "limited", "--limit", "64KiB")
    time.sleep(3)  # The storage servers must have the limit before the first page fault.
    writer = os.open(path_b, os.O_WRONLY)
    reader = os.open(path_a, os.O_RDONLY if IS_CONTROL else os.O_RDWR)
    os.pwrite(writer, b"y", 8 * MIB - 1)
    process = subprocess.Popen(
        [sys.executable, "-c", MAPPING_PROGRAM, path_a], env=dict(os.environ, FAIRFS_JOB="limited")
    )
    time.sleep(1)  # The page faults start before the first pread.
    durations = []
    try:
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            os.pread(reader, 4 * MIB, 0)
            durations.append(time.monotonic() - start_time)
            time.sleep(0.01)
        print(f"the limited job is still reading: {process.poll() is None}")
    finally:
        process.kill()
        process.wait(timeout=30)
print(f"expected no pread over {MAX_WAIT_S} s, got {len(durations)} calls of up to {max(durations):.2f} s")
exit_with_verdict(max(durations) > MAX_WAIT_S)
