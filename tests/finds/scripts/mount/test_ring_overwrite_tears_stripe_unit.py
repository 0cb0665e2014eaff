"""An io_uring write with an explicit offset inside one stripe unit writes 64 KiB, and then gives EIO.

There is no concurrency. Mount A creates the file, mount B writes 4 KiB at 128 KiB, and then A writes 256 KiB
at offset 0. With --control, A's submission queue has not wrapped around.
"""
import collections
import errno
import itertools
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict
from ring_calls import Ring, build_library

OLD_DATA, NEW_DATA = bytes(128 * KIB) + b"b" * 4 * KIB, b"a" * 256 * KIB
outcomes, torn_count = collections.Counter(), 0
with LocalCluster() as cluster:
    mounts = [cluster.start_mount(name) for name in "ab"]
    cluster.run("layout", "set", "/", "--stripe-unit", MIB)
    ring = Ring(build_library(cluster.directory), is_wrapped=not IS_CONTROL)
    for index, flags in enumerate([0, os.O_DIRECT] * 10):
        first, second = (os.open(mount / f"f{index}", os.O_RDWR | os.O_CREAT | flags) for mount in mounts)
        os.pwrite(second, OLD_DATA[128 * KIB:], 128 * KIB)
        result = ring.write_data(first, NEW_DATA, 0)
        os.close(first)
        os.close(second)
        data = cluster.read_file(f"/f{index}")
        torn_count += data != (NEW_DATA if result > 0 else OLD_DATA)
        runs = [(chr(byte), len(list(run))) for byte, run in itertools.groupby(data)]
        outcomes[f"O_DIRECT={bool(flags)}: {errno.errorcode.get(-result, result)}, contents {runs}"] += 1
print("expected a complete write, or EAGAIN with nothing written; got:")
for outcome, count in outcomes.items():
    print(f"    {count} times {outcome}")
exit_with_verdict(torn_count != 0)
