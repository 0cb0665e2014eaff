"""A write to a begun stripe unit gives ENOSPC on a nearly empty cluster while another server is down.

On two servers, a file gets 4 KiB in each of its stripe units, and another file fills the smaller disk. Four
empty servers are added. The first file is then completed, so its groups must leave the full disk. Beforehand,
the other old server is killed, or with --maintenance stopped for a maintenance 20 s earlier. With --control,
it keeps running.
"""
import concurrent.futures
import sys
import time

from full_disk_support import DATA, MODEL, fill_small_disk, try_write
from harness import library_client
from harness.configured_cluster import ConfiguredCluster
from harness.library_client import CREATE, WRITE
from harness.script import IS_CONTROL, MIB, exit_with_verdict, log_event, report_difference
from harness.waiting import wait_until

UNIT_COUNT = 24

with ConfiguredCluster(metadata_count=1) as cluster:
    for size_mib in (128, 512):
        cluster.add_server([size_mib], model=MODEL)
    cluster.bootstrap()
    cluster.run("layout", "set", "/", "--stripe-unit", "1MiB")
    client = library_client.Client(cluster.config_path)
    file = client.open_file("/file", WRITE | CREATE)
    for index in range(1, UNIT_COUNT):
        file.write_at(index * MIB, DATA[:4096])
    fill_small_disk(cluster, client)
    new_servers = [f"storage-{cluster.add_server([512], model=MODEL)}" for _ in range(4)]
    cluster.write_config()
    cluster.start_daemons(*new_servers)
    wait_until(lambda: sum(disk["is_up"] for disk in cluster.get_status()["disks"]) == 6, 30, 0.2)
    time.sleep(1)
    if not IS_CONTROL and "--maintenance" in sys.argv:
        cluster.run("maintenance", "start", "--server", 1)
        cluster.stop("storage-1")
        time.sleep(20)
    elif not IS_CONTROL:
        cluster.kill("storage-1")
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        offsets = range(MIB + 4096, UNIT_COUNT * MIB, MIB)
        errors = list(filter(None, pool.map(lambda offset: try_write(file, offset, DATA[4096:]), offsets)))
    log_event("\n" + cluster.run("df").stdout)
    exit_with_verdict(report_difference("writes with a permanent error", 0, len(errors)))
