"""A write gives ENOSPC on a nearly empty cluster if one disk of its group is full and slow.

A file's segment is placed on six disks. Another file then fills one of them, and that disk slows down to
about 0.8 s for a commit. Writes to unwritten stripe units of the first file must move to the other disks, or
wait. With --control, the disk keeps its speed.
"""
import concurrent.futures
import time

from full_disk_support import DATA, fill_small_disk, start_servers, try_write
from harness.configured_cluster import ConfiguredCluster
from harness.disks import set_slow_factor
from harness.library_client import CREATE, WRITE
from harness.script import IS_CONTROL, MIB, exit_with_verdict, report_difference

SLOW_FACTOR = 175

with ConfiguredCluster(metadata_count=1) as cluster:
    client = start_servers(cluster)
    file = client.open_file("/file", WRITE | CREATE)
    file.write_at(0, DATA * 2)
    time.sleep(6)
    fill_small_disk(cluster, client)
    if not IS_CONTROL:
        set_slow_factor(cluster, 0, SLOW_FACTOR)
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        errors = set(pool.map(lambda index: try_write(file, index * MIB, DATA), range(2, 34)))
    exit_with_verdict(report_difference("permanent errors", set(), errors - {None}))
