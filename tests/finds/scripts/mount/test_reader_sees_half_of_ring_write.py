"""A reader sees half of a stripe unit while one io_uring writer extends the file at explicit offsets.

Each write is one aligned stripe unit of 1 MiB. With --control, the writer uses pwrite.
"""
import collections
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict
from ring_calls import Ring, build_library

UNIT_COUNT = 150
lengths = collections.Counter()
with LocalCluster() as cluster:
    mount_a, mount_b = (cluster.start_mount(name) for name in "ab")
    cluster.run("layout", "set", "/", "--stripe-unit", MIB)
    library = build_library(cluster.directory)
    (mount_a / "file").touch()
    if (pid := os.fork()) == 0:
        ring, data = Ring(library, is_wrapped=True), b"a" * MIB
        descriptor = os.open(mount_a / "file", os.O_WRONLY)
        for offset in range(0, UNIT_COUNT * MIB, MIB):
            os.pwrite(descriptor, data, offset) if IS_CONTROL else ring.write_data(descriptor, data, offset)
        os._exit(0)
    descriptor, offset, end_time = os.open(mount_b / "file", os.O_RDONLY), 0, time.monotonic() + 30
    while offset < UNIT_COUNT * MIB and time.monotonic() < end_time:
        count = os.pread(descriptor, MIB, offset).count(b"a")
        lengths[count] += 1
        offset += MIB * (count == MIB)
    os.waitpid(pid, 0)
    os.close(descriptor)
print(f"expected 0 or {MIB} written bytes in each read, got {dict(lengths)}")
exit_with_verdict(bool(set(lengths) - {0, MIB}))
