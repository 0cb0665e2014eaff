"""io_uring reads from outside the mount's PID namespace. --control mounts in the reader's namespace."""
import ctypes
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict
from ring_calls import Ring, build_library

with LocalCluster() as cluster:
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    mount = cluster.start_mount("a", prefix=prefix, is_warm=False)
    ring = Ring(build_library(cluster.directory), is_wrapped=True)
    (mount / "f").write_bytes(bytes(4096 * 300 + 5))
    buffer = ctypes.create_string_buffer(4096)
    with open(mount / "f", "rb", 0) as file:
        start_time = time.monotonic()
        for index in range(300):
            os.pread(file.fileno(), 4096, index * 4096)
        middle_time = time.monotonic()
        results = {ring.read_into(file.fileno(), buffer, index * 4096) for index in range(301)}
        ring_s, pread_s = time.monotonic() - middle_time, middle_time - start_time
print(f"300 reads: pread {pread_s:.3f} s, io_uring {ring_s:.3f} s (expected under 30 times), {results}")
exit_with_verdict(ring_s > 30 * pread_s)
