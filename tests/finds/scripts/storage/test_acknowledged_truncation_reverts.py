"""An acknowledged truncation must not be undone.

The primary has a damaged index page that nothing has read yet. The other member is killed, and the file is
truncated to size 0 before the failover. Later, a byte is written at offset 0. The control truncates after the
failover.
"""
import sys
import time

from index_damage import damage_index_pages, list_holders, restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, log_event, wait_until

OLD_DATA = b"old " * 16 * KIB

with Cluster(3) as cluster:
    cluster.start_all()
    client = cluster.connect(timeout_s=90)
    with client.open("/file", "w") as file:
        file.write_at(0, OLD_DATA)
    primary, secondary = list_holders(cluster, OLD_DATA)
    # The first restart writes the page, the second leaves it uncached, and the third decides the primary.
    restart_in_turn(cluster, [primary, primary, secondary])
    offsets = damage_index_pages(cluster, primary, len(OLD_DATA))
    log_event(
        f"damaged the index page on server {primary} at addresses {offsets}; killing server {secondary}"
    )

    cluster.kill_daemons(("storage", secondary))
    if IS_CONTROL:
        time.sleep(3)
    client.open("/file", "w").close()
    log_event(f"the truncation is acknowledged; the size is {client.stat('/file').size}")
    time.sleep(1)
    wait_until(lambda: cluster.get_status()["groups"]["degraded"] == 0, 30)
    cluster.start_daemons(("storage", secondary))
    time.sleep(3)
    cluster.require_healthy()
    with client.open("/file", "r+") as file:
        file.write_at(0, b"X")
    try:
        with client.open("/file") as file:
            actual = file.read_at(0, len(OLD_DATA))
    except OSError as error:
        actual = str(error).encode()
    log_event("expected: size 1, contents b'X'")
    log_event(f"got: size {client.stat('/file').size}, contents {actual[:60]}")
    log_event(f"status: {cluster.get_status()['health']}; fsck: {cluster.run_command('fsck')}")
sys.exit(0 if actual == b"X" else 1)
