"""An untraceable process's RWF_APPEND that meets another node's truncation lands at the old end.

With --control, the mounts keep CAP_SYS_PTRACE.
"""
import ctypes
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, exit_with_verdict

PR_SET_DUMPABLE, PR_CAPBSET_DROP, CAP_SYS_PTRACE = 4, 24, 19
LIBC = ctypes.CDLL(None)

failure_count = 0
with LocalCluster() as cluster, ThreadPoolExecutor(1) as executor:
    if not IS_CONTROL:
        LIBC.prctl(PR_CAPBSET_DROP, CAP_SYS_PTRACE, 0, 0, 0)
    LIBC.prctl(PR_SET_DUMPABLE, 0, 0, 0, 0)
    mount_a, mount_b = (cluster.start_mount(name) for name in "ab")
    for index in range(50):
        with open(mount_a / f"f{index}", "wb", 0) as file:
            file.write(b"-" * 60 * KIB)
            truncation = executor.submit(os.truncate, mount_b / f"f{index}", 0)
            time.sleep(index % 10 * 0.0003)
            os.pwritev(file.fileno(), [b"a" * KIB], 0, os.RWF_APPEND)
            truncation.result()
        failure_count += 0 in (mount_b / f"f{index}").read_bytes()
print(f"expected no file with zeros, got {failure_count}")
exit_with_verdict(failure_count != 0)
