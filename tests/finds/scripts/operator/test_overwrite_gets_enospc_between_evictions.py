"""After one group has left a full disk, the next refusal gives ENOSPC at once, although others can leave.

A writer completes 16 partly written stripe units. --control omits the 3 s pause after a write that waited.
"""
import errno
import os
import sys
import time

from cluster_support import MIB, create_cluster, import_fairfs

UNIT_COUNT = 16
fairfs = import_fairfs()

with create_cluster() as cluster:
    for size_mib in (128, 128, 256, 256):
        cluster.add_server([size_mib])
    cluster.bootstrap()
    client = fairfs.Client(cluster.config_path, timeout_s=60)
    cluster.run("layout", "set", "/", "--stripe-unit", "1MiB")
    for index in range(60):
        with client.open(f"/movable{index}", "w") as file:
            file.write(os.urandom(2 * MIB))
    cluster.run("mkdir", "/pinned")
    cluster.run("layout", "set", "/pinned", "--servers", "0,1")
    file = client.open("/pinned/file", "w")
    for index in range(UNIT_COUNT):
        file.write_at(index * MIB, b"header")
    with client.open("/pinned/filler", "w") as filler:
        try:
            for _ in range(128):
                filler.write(os.urandom(MIB))
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
    failure_count = 0
    for index in range(UNIT_COUNT):
        start_time = time.monotonic()
        try:
            file.write_at(index * MIB, os.urandom(MIB))
            outcome = "success"
        except OSError as error:
            outcome = errno.errorcode[error.errno]
            failure_count += 1
        latency_s = time.monotonic() - start_time
        print(f"unit {index}: {outcome} after {latency_s:.3f} s")
        if (latency_s > 0.2 or outcome != "success") and "--control" not in sys.argv:
            time.sleep(3)
    print(cluster.run("df").stdout)
print(f"expected: no write fails while movable groups fit on servers 2 and 3; got: {failure_count=}")
sys.exit(failure_count != 0)
