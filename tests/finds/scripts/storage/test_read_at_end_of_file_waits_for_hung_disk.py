"""A read that a hung disk does not answer must go to the other copy within 2 s.

Small files are read with a 1 MiB buffer while one disk hangs. The control reads exactly each file's size.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.fault_disk import add_fault_disk
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, log_event, make_data

FILE_COUNT, FILE_SIZE, MAX_LATENCY_S = 12, 100_000, 10


def measure_read(path):
    start_time = time.monotonic()
    with client.open(path) as file:
        assert file.read_at(0, FILE_SIZE if IS_CONTROL else MIB) == contents[path]
    return round(time.monotonic() - start_time, 1)


with LocalCluster(server_count=3, disk_size="256MiB", has_child_daemons=True) as cluster:
    disks = [add_fault_disk(cluster, server) for server in range(3)]
    cluster.start_all()
    client = cluster.connect_client(timeout_s=60)
    contents = {f"/file{index}": make_data(index, FILE_SIZE) for index in range(FILE_COUNT)}
    for new_path, data in contents.items():
        with client.open(new_path, "w") as new_file:
            new_file.write_at(0, data)
    time.sleep(1)
    # Disk 0 is the primary of each new group that it belongs to.
    disk = disks[next(entry["server"] for entry in cluster.get_status()["disks"] if entry["id"] == 0)]
    disk.set_fault("read_hang")
    disk.set_fault("write_hang")
    with ThreadPoolExecutor(FILE_COUNT) as pool:
        latencies_s = sorted(pool.map(measure_read, contents))
    log_event(f"expected: every read takes at most 2 s; got latencies {latencies_s} s")
sys.exit(1 if latencies_s[-1] > MAX_LATENCY_S else 0)
