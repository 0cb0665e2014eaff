"""C4, B5: an io_uring write with an explicit offset and no flags gives EIO, without a fault or concurrency.

Mount A writes 1 MiB, mount B adds 4 bytes, and then A writes 512 KiB at offset 1 MiB.
With --control, A's submission queue has not wrapped around.
"""
import collections
import errno
import itertools
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict
from ring_calls import Ring, build_library

DATA = b"n" * 512 * KIB
outcomes, error_count = collections.Counter(), 0
with LocalCluster() as cluster:
    mounts = [cluster.start_mount(name) for name in "ab"]
    ring = Ring(build_library(cluster.directory), is_wrapped=not IS_CONTROL)
    for index in range(10):
        first, second = (os.open(mount / f"f{index}", os.O_RDWR | os.O_CREAT) for mount in mounts)
        os.pwrite(first, bytes(MIB), 0)
        os.pwrite(second, b"aaaa", MIB)
        result = ring.write_data(first, DATA, MIB)
        os.close(first)
        os.close(second)
        error_count += result not in (len(DATA), -errno.EAGAIN)
        tail = cluster.read_file(f"/f{index}")[MIB:]
        runs = [(chr(byte), len(list(run))) for byte, run in itertools.groupby(tail)]
        outcomes[f"{errno.errorcode.get(-result, result)}, contents after 1 MiB {runs}"] += 1
print(f"expected complete writes; got: {dict(outcomes)}")
exit_with_verdict(error_count != 0)
