"""A disk that returns and has missed no acknowledged write to a file must restore that file's damaged index
page.

The primary has one damaged index page that nothing has read yet. The other member restarts with 3 s of
downtime, while a job appends to that file and to others. The control appends to that file only after the
restart.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from index_damage import damage_index_pages, list_holders, restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, check_file, log_event, make_data

FILE_COUNT, ACTIVE_FILE_COUNT = 4200, 150  # A backfill compares 4,096 objects at a time.


def create_file(path, data):
    with client.open(path, "w") as file:
        file.write_at(0, data)


def append_data(path, data):
    with client.open(path, "r+") as file:
        file.write_at(file.size, data)


with Cluster(3, "512GiB", ["--disk-model"]) as cluster:
    # With two disks, all files share one group. The third server joins afterwards.
    cluster.start_daemons(*cluster.metadata_daemons, ("storage", 0), ("storage", 1))
    time.sleep(6)
    client = cluster.connect(timeout_s=90)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: create_file(f"/other{index}", b"x"), range(FILE_COUNT)))
        expected = make_data(1, 64 * KIB)
        create_file("/file", expected)
        cluster.start_all()
        primary, secondary = list_holders(cluster, expected)
        restart_in_turn(cluster, [primary, primary, secondary])
        offsets = damage_index_pages(cluster, primary, len(expected))
        log_event(
            f"damaged one index page on server {primary} at addresses {offsets}; restarting server"
            f" {secondary}"
        )

        cluster.kill_daemons(("storage", secondary))
        list(
            pool.map(lambda index: append_data(f"/other{index}", bytes(512 * KIB)), range(ACTIVE_FILE_COUNT))
        )
        append = None if IS_CONTROL else pool.submit(append_data, "/file", b"appended")
        time.sleep(2)
        log_event(f"the append is acknowledged before the server starts: {bool(append and append.done())}")
        cluster.start_daemons(("storage", secondary))
        time.sleep(2)
        cluster.require_healthy()
        (append or pool.submit(append_data, "/file", b"appended")).result()
    cluster.require_healthy()
    problem = check_file(client, "/file", expected + b"appended")
    log_event("expected: /file is intact")
    log_event(f"got: {problem or 'the same'}")
    log_event(f"status: {cluster.get_status()['health']}; fsck: {cluster.run_command('fsck')}")
sys.exit(1 if problem else 0)
