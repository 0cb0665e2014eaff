"""An index page that the cleaner finds damaged is given up, but the disk stays synced and nothing repairs it.

With --control, a client's reads find the damage instead of the cleaner.
"""
import random
import sys
import time

from index_damage import damage_index_pages, restart_in_turn
from harness.files import check_file
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, log_event, make_data
from harness.waiting import poll_until

FILE_SIZE, FILE_COUNT = 20 * KIB + 123, 12

with LocalCluster(server_count=2, disk_size="64MiB", has_child_daemons=True) as cluster:
    cluster.start_all()
    client = cluster.connect_client(timeout_s=20)
    contents = {f"/cold{index}": make_data(index, FILE_SIZE) for index in range(FILE_COUNT)}
    with client.open("/hot", "w") as hot_file:
        for index, (path, data) in enumerate(contents.items()):
            with client.open(path, "w") as file:
                file.write_at(0, data)
            hot_file.write_at(index * 64 * KIB, bytes([1]) * 64 * KIB)
    restart_in_turn(cluster, [0, 1, 0, 1])  # The pages are now on disk and in no cache.
    log_event(f"damaged {len(damage_index_pages(cluster, 0, FILE_SIZE))} pages and parities on server 0")
    if IS_CONTROL:
        cluster.try_run("fsck")
    with client.open("/hot", "r+") as hot_file:
        generator = random.Random(1)
        for _ in range(1500):  # Overwrites of another file start the cleaner.
            hot_file.write_at(generator.randrange(280) * 128 * KIB, bytes([2]) * 128 * KIB)

    def count_lost_pages():
        return cluster.read_log("storage-0").count("lost the index page")

    assert poll_until(count_lost_pages, 30), "server 0 has not loaded a damaged page"
    time.sleep(30)
    status = cluster.get_status()
    log_event(
        f"30 s after server 0 logged {count_lost_pages()} lost pages: {status['health']}, "
        f"problems {status['problems']}, warnings {status['warnings']}"
    )
    log_event(f"fsck --quick: {cluster.try_run('fsck', '--quick')[1].splitlines()[-2:]}")
    cluster.kill("storage-1")
    time.sleep(3)
    failures = [result for path, data in contents.items() if (result := check_file(client, path, data))]
    log_event(
        f"expected {FILE_COUNT} readable files after the crash of server 1, got {len(failures)} failures:"
        f" {failures[:1]}"
    )
sys.exit(1 if failures else 0)
