"""Unwritten stripe units never leave a disk that needs 1 s for a write, although it is listed as slow.

Eight ranks write their own segments on six disks. After the first writes, one disk becomes 35 times slower.
With --control, it becomes 10 times slower.
"""
import concurrent.futures
import time

from full_disk_support import DATA
from harness import library_client
from harness.configured_cluster import ConfiguredCluster
from harness.disks import set_slow_factor
from harness.library_client import CREATE, WRITE
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event

MODEL = "{ bandwidth_mib_s = 50, seek_ms = 8, flush_ms = 8 }"
RANK_COUNT, REGION_MIB, WARM_UP_MIB, TIMEOUT_S = 8, 64, 8, 45


def write_region(rank, indexes, deadline):
    """Return the number of MiB that are unwritten at `deadline`."""
    for index in indexes:
        start_time = time.monotonic()
        try:
            timeout_ms = max(1, int((deadline - start_time) * 1000))
            file.write_at((rank * REGION_MIB + index) * MIB, DATA, timeout_ms)
        except library_client.LibraryError as error:
            log_event(f"rank {rank}, after {time.monotonic() - start_time:.1f} s: {error}")
            return indexes.stop - index
    return 0


def write_regions(indexes):
    deadline = time.monotonic() + TIMEOUT_S
    with concurrent.futures.ThreadPoolExecutor(RANK_COUNT) as pool:
        return sum(pool.map(lambda rank: write_region(rank, indexes, deadline), range(RANK_COUNT)))


with ConfiguredCluster(metadata_count=1) as cluster:
    for _ in range(6):
        cluster.add_server([512], model=MODEL)
    cluster.bootstrap()
    client = library_client.Client(cluster.config_path)
    client.open_file("/stream", WRITE | CREATE).write_at(0, DATA * 360)  # Lets each disk learn its rate.
    file = client.open_file("/file", WRITE | CREATE)
    write_regions(range(WARM_UP_MIB))
    first_move_count = cluster.get_status()["segment_move_count"]
    set_slow_factor(cluster, 0, 10 if IS_CONTROL else 35)
    log_event("the disk of server 0 is slow")
    unwritten_mib = write_regions(range(WARM_UP_MIB, REGION_MIB))
    status = cluster.get_status()
    log_event(f"{status['segment_move_count'] - first_move_count} moves; warnings: {status['warnings']}")
    exit_with_comparison(f"0 MiB unwritten after {TIMEOUT_S} s", f"{unwritten_mib} MiB", unwritten_mib != 0)
