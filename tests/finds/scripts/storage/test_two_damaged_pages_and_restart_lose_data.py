"""After a full restart, each member must restore its damaged index page from the other's intact one.

Both files have an acknowledged append that is only in the log. The control damages both pages on one disk.
"""
import sys
import time

from index_damage import damage_index_pages, restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, check_file, log_event, make_data

contents = {"/first": make_data(1, 64 * KIB), "/second": make_data(2, 128 * KIB)}

with Cluster(2) as cluster:
    cluster.start_all()
    client = cluster.connect(timeout_s=10)
    for path, data in contents.items():
        with client.open(path, "w") as file:
            file.write_at(0, data)
    restart_in_turn(cluster, [0, 1])  # Writes the pages.
    for path, data in contents.items():
        with client.open(path, "r+") as file:
            file.write_at(len(data), b"appended")
    time.sleep(1)
    cluster.kill_daemons(*cluster.storage_daemons)
    for server, data in enumerate(contents.values()):
        damage_index_pages(cluster, 0 if IS_CONTROL else server, len(data))
    cluster.start_daemons(*cluster.storage_daemons)
    time.sleep(10)
    log_event(f"fsck: {cluster.run_command('fsck')}")
    time.sleep(3)
    problems = [check_file(client, path, data + b"appended") for path, data in contents.items()]
    log_event("expected: both files are intact, because each has an undamaged copy")
    log_event(f"got: {problems}")
    status = cluster.get_status()
    log_event(f"status: {status['health']} {status['problems']}")
sys.exit(1 if any(problems) else 0)
