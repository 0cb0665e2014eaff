"""If each member of a group has a damaged index page of a different file, both must be restored from the
other.

Each file has one intact copy. `fsck` finds the damage. The control damages both pages on the same disk.
"""
import sys
import time

from index_damage import damage_index_pages, restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, check_file, log_event, make_data

contents = {"/first": make_data(1, 64 * KIB), "/second": make_data(2, 128 * KIB)}


def check_append(client, path, offset):
    try:
        with client.open(path, "r+") as file:
            file.write_at(offset, b"appended")
    except OSError as error:
        return str(error)
    return None


with Cluster(2) as cluster:
    cluster.start_all()
    client = cluster.connect(timeout_s=10)
    for path, data in contents.items():
        with client.open(path, "w") as file:
            file.write_at(0, data)
    restart_in_turn(cluster, [0, 1, 0, 1])  # Writes the pages, and leaves them uncached.
    for server, data in enumerate(contents.values()):
        damage_index_pages(cluster, 0 if IS_CONTROL else server, len(data))
    log_event(f"fsck: {cluster.run_command('fsck')}")
    time.sleep(20)
    log_event("expected: 20 s later, both files can be read and written")
    problems = [check_file(client, path, data) for path, data in contents.items()]
    log_event(f"got, reads: {problems}")
    problems += [check_append(client, path, len(data)) for path, data in contents.items()]
    log_event(f"got, writes: {problems[2:]}")
    status = cluster.get_status()
    log_event(f"status: {status['health']} {status['problems']}")
sys.exit(1 if any(problems) else 0)
