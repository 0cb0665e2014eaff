"""A process that waits during a failure can be killed.

All storage servers are paused. A process that has changed one byte of a shared mapping calls `msync`, and
gets SIGKILL. With --control it calls `pwrite` instead, and has no dirty page.
"""
import subprocess
import sys
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict, pause_processes

TIMEOUT = 30
WRITER = f"""
import mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
if not {IS_CONTROL}:
    mapping[0] = 1
print(flush=True)
input()
os.pwrite(descriptor, b"x", 0) if {IS_CONTROL} else mapping.flush()
"""

with Cluster() as cluster:
    path = cluster.start_mount("a") / "file"
    path.write_bytes(bytes(4096))
    writer = subprocess.Popen(
        [sys.executable, "-c", WRITER, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    )
    writer.stdout.readline()
    with pause_processes(cluster.list_daemon_pids("storage")):
        writer.stdin.write(b"\n")
        time.sleep(1)
        writer.kill()
        start_time = time.monotonic()
        while (is_alive := writer.poll() is None) and time.monotonic() - start_time < TIMEOUT:
            time.sleep(0.1)
        print(
            f"expected an exit within about 3 s of SIGKILL; got alive={is_alive} after"
            f" {time.monotonic() - start_time:.0f} s"
        )
    writer.wait(timeout=60)
exit_with_verdict(is_alive)
