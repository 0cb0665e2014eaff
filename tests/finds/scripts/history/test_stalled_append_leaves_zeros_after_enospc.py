"""An append that waits for a server and then gives ENOSPC extends its file with zeros.

Two servers are full. Two mounts append to a log of almost 1 MiB while one server is paused for 12 s.
The log must grow only by the counts that the calls return. With --control, no server is paused.
"""
import concurrent.futures
import os
import time

from full_disk_support import DATA, MODEL, fill_small_disk
from harness import library_client
from harness.configured_cluster import ConfiguredCluster
from harness.script import IS_CONTROL, KIB, exit_with_verdict, log_event, report_difference

PAUSE_S = 12


def append_record(descriptor, length):
    """Return the number of bytes that the call reports as written."""
    try:
        return os.write(descriptor, b"x" * length)
    except OSError as error:
        log_event(f"the append of {length} bytes gives {error}")
        return 0


with ConfiguredCluster(metadata_count=1) as cluster:
    for size_mib in (128, 512):
        cluster.add_server([size_mib], model=MODEL)
    cluster.bootstrap()
    paths = [cluster.start_mount(name) / "log" for name in ("first", "second")]
    paths[0].write_bytes(DATA[:-100])
    fill_small_disk(cluster, library_client.Client(cluster.config_path))
    descriptors = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in paths]
    with concurrent.futures.ThreadPoolExecutor(2) as pool, cluster.pause(*["storage-1"] * (not IS_CONTROL)):
        time.sleep(2)
        results = [pool.submit(append_record, descriptors[0], 1000 * KIB)]
        time.sleep(0.5)
        results.append(pool.submit(append_record, descriptors[1], 1000 * KIB))
        time.sleep(PAUSE_S)
    appended_count = sum(result.result() for result in results)
    for descriptor in descriptors:
        os.close(descriptor)
    tail = paths[0].read_bytes()[len(DATA) - 100:]
    exit_with_verdict(report_difference("bytes appended, and zeros among them", (appended_count, 0),
                                        (len(tail), tail.count(0))))
