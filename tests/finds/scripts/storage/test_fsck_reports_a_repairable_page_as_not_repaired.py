"""O5: fsck exits with 1 for a damaged index page whose other copy is intact, and that is then repaired.

With --control, the file is written before fsck, so that the servers already know of the damage.
"""
import sys
import time

from index_damage import damage_index_pages, list_holders, restart_in_turn
from harness.files import check_file
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, log_event, make_data

data = make_data(1, 64 * KIB)
with LocalCluster(server_count=2, disk_size="256MiB", has_child_daemons=True) as cluster:
    cluster.start_all()
    client = cluster.connect_client(timeout_s=20)
    with client.open("/file", "w") as file:
        file.write_at(0, data)
    first, second = list_holders(cluster, data)
    restart_in_turn(cluster, [first, first, second])
    damage_index_pages(cluster, first, len(data))
    if IS_CONTROL:
        with client.open("/file", "r+") as file:
            file.write_at(0, data[:1])
        time.sleep(3)
    result = cluster.try_run("fsck")
    log_event(f"expected exit code 0, got {result}")
    time.sleep(5)
    log_event(f"5 s later: {cluster.try_run('fsck')}; difference: {check_file(client, '/file', data)}")
sys.exit(result[0] != 0)
