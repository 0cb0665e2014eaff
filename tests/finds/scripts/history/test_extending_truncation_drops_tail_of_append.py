"""An acknowledged append loses its tail if it enters a new segment while another client extends the file.

The directory's stripe unit is 1 MiB, unless --default-layout. No fault is injected. The other client calls
ftruncate with a larger size, which removes nothing. --control omits that call; --library uses the library.
"""
import os
import random
import statistics
import sys
import threading
import time

from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

MIB = 1 << 20
FAIRFS_OPEN_WRITE = 2
OLD_DATA, RECORD, NEW_SIZE = b"o" * (MIB - 100), b"R" * 200000, 2 * MIB
append_durations = [0.05]


def run_round(mounts, client, name):
    """Return the number of bytes of the acknowledged record that the file has."""
    descriptors = [os.open(mounts[0] / name, os.O_WRONLY | os.O_APPEND | os.O_CREAT),
                   os.open(mounts[1] / name, os.O_WRONLY)]
    file = client and client.open_file(f"/{name}", FAIRFS_OPEN_WRITE)
    for offset in range(0, MIB, MIB // 4):
        os.write(descriptors[1], OLD_DATA[offset:offset + MIB // 4])
    truncate_file = (lambda *_: None) if "--control" in sys.argv else os.ftruncate
    timer = threading.Timer(random.uniform(0.2, 0.7) * statistics.median(append_durations), truncate_file,
                            [descriptors[1], NEW_SIZE])
    timer.start()
    start_time = time.monotonic()
    if file:
        file.append_data(RECORD)
    else:
        assert os.write(descriptors[0], RECORD) == len(RECORD)
    append_durations.append(time.monotonic() - start_time)
    timer.join()
    if file:
        file.close()
    for descriptor in descriptors:
        os.fsync(descriptor)
        os.close(descriptor)
    byte_count = (mounts[2] / name).read_bytes().count(b"R")
    (mounts[2] / name).unlink()
    return byte_count


def main():
    enter_private_namespaces()
    disk_options = ", model = { bandwidth_mib_s = 128, seek_ms = 4.5, flush_ms = 10 }"
    with TmpfsCluster(4, 3, disk_options=disk_options) as cluster:
        if "--default-layout" not in sys.argv:
            assert cluster.run_command("layout", "set", "/", "--stripe-unit", "1MiB")[0] == 0
        mounts = [cluster.add_mount(node) for node in cluster.client_nodes]
        client = None
        if "--library" in sys.argv:
            from library_client import Client
            client = Client(cluster.config_path)
        byte_counts, deadline = [], time.monotonic() + 30
        while time.monotonic() < deadline:
            byte_counts.append(run_round(mounts, client, f"log{len(byte_counts)}"))
    wrong_counts = [count for count in byte_counts if count != len(RECORD)]
    print(f"expected: each file has all {len(RECORD)} bytes of its acknowledged record")
    print(f"got: {len(wrong_counts)} of {len(byte_counts)} files differ; they have {set(wrong_counts)} bytes")
    return int(bool(wrong_counts))


if __name__ == "__main__":
    sys.exit(main())
