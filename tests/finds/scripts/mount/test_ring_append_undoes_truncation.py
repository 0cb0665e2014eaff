"""An io_uring RWF_APPEND write that meets another node's truncation lands at the old end, after zeros.

With --control, the submission queue has not wrapped around.
"""
import collections
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, exit_with_verdict
from ring_calls import Ring, build_library

outcomes = collections.Counter()
with LocalCluster() as cluster, ThreadPoolExecutor(1) as executor:
    mount_a, mount_b = (cluster.start_mount(name) for name in "ab")
    ring = Ring(build_library(cluster.directory), is_wrapped=not IS_CONTROL)
    for index in range(200):
        descriptor = os.open(mount_a / f"f{index}", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"-" * 60 * KIB)
        truncation = executor.submit(os.truncate, mount_b / f"f{index}", 0)
        time.sleep(index % 10 * 0.0003)
        result = ring.write_data(descriptor, b"a" * 8 * KIB, 0, os.RWF_APPEND)
        truncation.result()
        os.close(descriptor)
        data = (mount_b / f"f{index}").read_bytes()
        outcomes[(result, len(data), data.count(0))] += 1
print(f"expected an empty file or only the record; got (result, size, zero count): {dict(outcomes)}")
exit_with_verdict(any(zero_count for _, _, zero_count in outcomes))
