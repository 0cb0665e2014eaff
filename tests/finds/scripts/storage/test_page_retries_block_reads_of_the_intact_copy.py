"""While the secondary retries an index page for a write, the intact primary serves no read of the whole
group.

With --control, the sectors stay readable.
"""
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from index_damage import restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, find_all_offsets, log_event, make_data

FILE_SIZE = 128 * KIB
PAGE_PREFIX = struct.pack("<5Q", 0, 1 << 60, 1, 0, FILE_SIZE)


def measure_slowest_read(file, duration_s):
    slowest_s, deadline = 0, time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline:
        file.read_at(0, 4 * KIB)
        slowest_s = max(slowest_s, time.monotonic() - start_time)
        time.sleep(0.05)
    return round(slowest_s, 1)


with Cluster(2) as cluster, ThreadPoolExecutor(9) as pool:
    disk = cluster.add_fault_disk(1)
    cluster.start_all()
    client, reader = cluster.connect(timeout_s=40), cluster.connect(timeout_s=40)
    with client.open("/file", "w") as file:
        file.write_at(0, make_data(1, FILE_SIZE))
    restart_in_turn(cluster, [1])
    offsets = find_all_offsets(cluster.get_disk_path(1), PAGE_PREFIX)
    for index in range(8):
        with client.open(f"/other{index}", "w") as file:
            file.write_at(0, make_data(index, 8 * KIB))
    restart_in_turn(cluster, [1, 1])  # Server 1 ends as the secondary, with its page uncached.
    other_files = [reader.open(f"/other{index}") for index in range(8)]
    if not IS_CONTROL:
        disk.set_fault("read_error", offsets[0], offsets[-1] + 1)
    tasks = [pool.submit(measure_slowest_read, file, 14) for file in other_files]
    time.sleep(1)
    with client.open("/file", "r+") as file:
        file.write_at(FILE_SIZE, b"appended")
    slowest = [task.result() for task in tasks]
    log_event(
        f"expected reads of 8 undamaged files within 2 s, got slowest reads of {slowest} s;"
        f" {disk.get_error_count()} read errors"
    )
sys.exit(1 if max(slowest) > 5 else 0)
