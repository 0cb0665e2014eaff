"""An RWF_APPEND write must be atomic with respect to appends on other mounts. No write-behind is used.

A job with a bandwidth limit has a backlog of large writes on mount A, and appends one line to a log with
RWF_APPEND. While that call waits, another job on mount B opens the log and appends a line with O_APPEND.
There is no fault. With --control, A opens the log with O_APPEND instead.
"""
import os
import subprocess
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

FIRST_LINE, SECOND_LINE = b"line of A\n", b"line of B\n"
LIMITED_JOB = f"""
import os, sys, threading, time
log = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | {os.O_APPEND if IS_CONTROL else 0})
os.write(log, b"header\\n")
for index in range(4):
    descriptor = os.open(f"{{sys.argv[1]}}.{{index}}", os.O_WRONLY | os.O_CREAT)
    threading.Thread(target=os.write, args=(descriptor, bytes(24 << 20))).start()
time.sleep(1.5)
print(flush=True)
assert os.pwritev(log, [{FIRST_LINE}], 0, {0 if IS_CONTROL else os.RWF_APPEND}) == {len(FIRST_LINE)}
"""

with LocalCluster(server_count=2) as cluster:
    cluster.run("job", "set", "limited", "--limit", "10MiB/s")
    first_mount, second_mount = cluster.start_mount("a"), cluster.start_mount("b")
    limited_job = subprocess.Popen(
        [sys.executable, "-c", LIMITED_JOB, first_mount / "log"],
        stdout=subprocess.PIPE,
        env=dict(os.environ, FAIRFS_JOB="limited"),
    )
    limited_job.stdout.readline()
    time.sleep(0.2)
    descriptor = os.open(second_mount / "log", os.O_WRONLY | os.O_APPEND)
    assert os.write(descriptor, SECOND_LINE) == len(SECOND_LINE)
    os.close(descriptor)
    assert limited_job.wait(timeout=90) == 0
    data = cluster.read_file("/log")
    print(f"expected both lines after the header, got {data}; no call failed")
exit_with_verdict(FIRST_LINE not in data or SECOND_LINE not in data)
