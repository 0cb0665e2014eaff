"""A drain that starts just after another server has frozen must begin once that server is marked down.

The server of disk 0 gets SIGSTOP, and the drain of its partner starts at once.
The control starts it 5 s later.
"""
import signal
import sys
import time

from index_damage import list_holders, restart_in_turn
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, log_event, make_data

TIMEOUT_S = 120

with LocalCluster(server_count=4, disk_size="256MiB", has_child_daemons=True) as cluster:
    cluster.start_all()
    client = cluster.connect_client(timeout_s=20)
    for index in range(20):
        with client.open(f"/file{index}", "w") as file:
            file.write_at(0, make_data(index, 4 * MIB))
    servers = {disk["id"]: disk["server"] for disk in cluster.get_status()["disks"]}
    holders = next(
        pair
        for index in range(20)
        if servers[0] in (pair := list_holders(cluster, make_data(index, 4 * MIB)))
    )
    partner = next(server for server in holders if server != servers[0])
    restart_in_turn(cluster, [partner])  # It ends as the secondary of its groups.
    log_event(f"groups: {cluster.get_status()['groups']}")
    cluster.send_signal(signal.SIGSTOP, f"storage-{servers[0]}")
    time.sleep(5 if IS_CONTROL else 0)
    start_time = time.monotonic()
    exit_code, output = cluster.try_run("disk", "drain", "--server", partner, timeout_s=TIMEOUT_S)
    log_event(f"expected: server {partner} is drained within {TIMEOUT_S} s")
    log_event(f"got, after {time.monotonic() - start_time:.0f} s: {exit_code}, {output}")
    log_event(f"groups: {cluster.get_status()['groups']}\n{cluster.try_run('df')[1]}")
sys.exit(1 if exit_code == 124 else 0)
