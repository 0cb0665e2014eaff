"""O5: fsck exits with 0 although it has found both copies of a file damaged, if a drain moves them meanwhile.

--control drains the servers before fsck starts.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from index_damage import list_holders, restart_in_turn
from harness.disks import find_all_offsets, overwrite_range
from harness.files import check_file
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, log_event, make_data


def drain_servers(cluster, servers):
    for server in servers:
        log_event(f"drain of server {server}: {cluster.try_run('disk', 'drain', '--server', server)}")


data = make_data(1, 4 * KIB)
with LocalCluster(
    server_count=4, disk_size="256MiB", has_child_daemons=True
) as cluster, ThreadPoolExecutor() as pool:
    cluster.start_all()
    client = cluster.connect_client(timeout_s=20)
    with client.open("/file", "w") as file:
        file.write_at(0, data)
    holders = list_holders(cluster, data)
    restart_in_turn(cluster, holders * 2)
    for server in holders:
        for offset in find_all_offsets(cluster.get_disk_path(server), data[:64]):
            overwrite_range(cluster.get_disk_path(server), offset, bytes(64))
    if IS_CONTROL:
        drain_servers(cluster, holders)
    check = pool.submit(cluster.try_run, "fsck", timeout_s=90)
    if not IS_CONTROL:
        time.sleep(3)
        drain_servers(cluster, holders)
    result = check.result()
    log_event(f"expected exit code 1, got {result}")
    difference = check_file(client, "/file", data)
    log_event(f"difference: {difference}; fsck --quick: {cluster.try_run('fsck', '--quick')}")
    assert difference is not None, "the file is not damaged"
sys.exit(result[0] == 0)
