"""A truncation leaves an empty object in each group of each segment, which takes space until a removal.

No fault is injected. --control removes the files in place of truncating them.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import library_client as library
from harness.library_client import CREATE, TRUNCATE, WRITE
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, report_verdict

FILE_COUNT = 20
OFFSETS = [index * 1024 * MIB + index % 5 * MIB for index in range(78)]
MAX_LOST_BYTES = 2 * MIB
TIMEOUT_S = 20


def get_free_bytes(cluster):
    return sum(disk["free_bytes"] for disk in cluster.get_status()["disks"])


def write_and_empty_file(client, path):
    file = client.open_file(path, WRITE | CREATE)
    for offset in OFFSETS:
        file.write_at(offset, b"data")
    if IS_CONTROL:
        client.unlink_path(path)
    else:
        client.open_file(path, WRITE | TRUNCATE).close()
    file.close()


with LocalCluster(server_count=5, disk_size="256MiB") as cluster:
    client = library.Client(cluster.config_path)
    write_and_empty_file(client, "/first")
    initial_free_bytes = get_free_bytes(cluster)
    with ThreadPoolExecutor(FILE_COUNT) as pool:
        list(pool.map(lambda index: write_and_empty_file(client, f"/{index}"), range(FILE_COUNT)))
    for _ in range(TIMEOUT_S):
        time.sleep(1)
        if (lost_bytes := initial_free_bytes - get_free_bytes(cluster)) <= MAX_LOST_BYTES:
            break
    print(f"expected: {FILE_COUNT} empty files take at most {MAX_LOST_BYTES} bytes\ngot: {lost_bytes}")
    sys.exit(report_verdict(lost_bytes > MAX_LOST_BYTES))
