"""An explicit-offset io_uring write at the end of an open file waits for a whole metadata outage.

The range is in an allocated segment. With --control, the write is a pwrite.
"""
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness.local_cluster import LocalCluster
from harness.processes import pause_processes
from harness.script import IS_CONTROL, MIB, exit_with_verdict
from ring_calls import Ring, build_library

with LocalCluster() as cluster, ThreadPoolExecutor(1) as executor:
    descriptor = os.open(cluster.start_mount("a") / "file", os.O_WRONLY | os.O_CREAT)
    ring = Ring(build_library(cluster.directory), is_wrapped=True)
    write_data = os.pwrite if IS_CONTROL else ring.write_data
    for index in range(8):
        write_data(descriptor, bytes(MIB), index * MIB)
    time.sleep(3)
    with pause_processes(*cluster.list_daemon_pids("metadata")):
        start_time = time.monotonic()
        write = executor.submit(write_data, descriptor, bytes(MIB), 8 * MIB)
        is_waiting = bool(wait([write], 15).not_done)
        print(f"expected the write to end; waiting={is_waiting} after {time.monotonic() - start_time:.1f} s")
exit_with_verdict(is_waiting)
