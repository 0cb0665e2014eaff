"""An RWF_APPEND write must bypass write-behind, and must be atomic with respect to appends on other mounts.

Mount A has write-behind, and its job has a bandwidth limit. It appends blocks of 512 KiB with RWF_APPEND.
After the last call has returned, another job on mount B appends one line with O_APPEND. There is no fault.
The file must then hold all blocks, followed by the line. With --control, A opens the file with O_APPEND
instead.
"""
import os
import subprocess
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, exit_with_verdict

BLOCK_SIZE = 512 * KIB
BLOCK_COUNT = 200
LINE = b"appended by B\n"
APPENDER = f"""
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | {os.O_APPEND if IS_CONTROL else 0})
for _ in range({BLOCK_COUNT}):
    flags = {0 if IS_CONTROL else os.RWF_APPEND}
    assert os.pwritev(descriptor, [b"a" * {BLOCK_SIZE}], 0, flags) == {BLOCK_SIZE}
print("appended", flush=True)
sys.stdin.read()
os.close(descriptor)
"""

with LocalCluster() as cluster:
    cluster.run("job", "set", "limited", "--limit", "10MiB/s")
    first_mount, second_mount = cluster.start_mount("a", "-o", "write_behind=256MiB"), cluster.start_mount(
        "b"
    )
    start_time = time.monotonic()
    appender = subprocess.Popen(
        [sys.executable, "-c", APPENDER, first_mount / "log"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=dict(os.environ, FAIRFS_JOB="limited"),
    )
    assert appender.stdout.readline() == b"appended\n"
    print(
        f"A appended {BLOCK_COUNT * BLOCK_SIZE} bytes in {time.monotonic() - start_time:.1f} s, at a limit of"
        " 10 MiB/s"
    )
    descriptor = os.open(second_mount / "log", os.O_WRONLY | os.O_APPEND)
    assert os.write(descriptor, LINE) == len(LINE)
    os.close(descriptor)
    appender.stdin.close()
    assert appender.wait(timeout=60) == 0
    data = cluster.read_file("/log")
    expected_offset = BLOCK_COUNT * BLOCK_SIZE
    print(f"expected size={expected_offset + len(LINE)}, line_offset={expected_offset}")
    print(f"got size={len(data)}, line_offset={data.find(LINE) if LINE in data else None}; no call failed")
exit_with_verdict(data.find(LINE) != expected_offset)
