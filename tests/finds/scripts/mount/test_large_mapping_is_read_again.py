"""Each pass over a read-only mapping of 1.25 GiB reads it from the servers again. --control maps 900 MiB."""
import mmap
import os
import signal
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison

FILE_SIZE = (900 if IS_CONTROL else 1280) * MIB

enter_private_namespaces()
signal.signal(signal.SIGALRM, lambda *_: os._exit(2))
signal.alarm(170)
with NamespaceCluster(client_count=1, uses_tmpfs=True, mtu=9000) as cluster:
    path = cluster.start_mount("c0") / "input"
    with open(path, "wb") as file:
        file.truncate(FILE_SIZE)
    times_s = []
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        for _ in range(3):
            start_time = time.monotonic()
            mapping[::4096]
            times_s.append(round(time.monotonic() - start_time, 3))
exit_with_comparison("later passes are 4 times faster", f"{times_s} s", min(times_s[1:]) > times_s[0] / 4)
