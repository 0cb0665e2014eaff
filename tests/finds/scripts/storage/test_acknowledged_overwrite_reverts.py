"""An acknowledged overwrite must not revert to the old data.

The primary has a damaged index page that nothing has read yet. The other member is killed, and the file is
overwritten before the failover. The control overwrites it after the failover.
"""
import sys
import time

from index_damage import damage_index_pages, list_holders, restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, log_event, wait_until

OLD_DATA, NEW_DATA = b"old " * 16 * KIB, b"new " * 16 * KIB


def read_start(cluster):
    try:
        with cluster.connect().open("/file") as file:
            return file.read_at(0, len(NEW_DATA))[:16]
    except OSError as error:
        return str(error)


with Cluster(3) as cluster:
    cluster.start_all()
    with cluster.connect().open("/file", "w") as file:
        file.write_at(0, OLD_DATA)
    primary, secondary = list_holders(cluster, OLD_DATA)
    # The first restart writes the page, the second leaves it uncached, and the third decides the primary.
    restart_in_turn(cluster, [primary, primary, secondary])
    offsets = damage_index_pages(cluster, primary, len(OLD_DATA))
    log_event(
        f"damaged the index page on server {primary} at addresses {offsets}; killing server {secondary}"
    )

    with cluster.connect(timeout_s=90).open("/file", "r+") as file:
        cluster.kill_daemons(("storage", secondary))
        if IS_CONTROL:
            time.sleep(3)
        file.write_at(0, NEW_DATA)
    log_event("the overwrite is acknowledged")
    wait_until(lambda: cluster.get_status()["groups"]["degraded"] == 0, 30)
    results = [read_start(cluster)]
    log_event(f"expected {NEW_DATA[:16]}, got {results[-1]}")

    cluster.start_daemons(("storage", secondary))
    time.sleep(3)
    cluster.require_healthy()
    results.append(read_start(cluster))
    log_event(f"after server {secondary} has returned: expected {NEW_DATA[:16]}, got {results[-1]}")
    log_event(f"status: {cluster.get_status()['health']}; fsck: {cluster.run_command('fsck')}")
sys.exit(0 if all(result == NEW_DATA[:16] for result in results) else 1)
