"""Three servers with a hard disk (code 1+2), and further servers with a flash drive."""
import time
from collections import Counter

from harness.script import log_event
from harness.waiting import wait_until

BLOCK_SIZE = 65536


def bootstrap_cluster(cluster, flash_count=3):
    for _ in range(3):
        cluster.add_server([512])
    for _ in range(flash_count):
        cluster.add_flash_drive(cluster.add_server([]), 512, ", partition_count = 1")
    cluster.bootstrap()
    cluster.run("pool", "set", "capacity", "--code", "1+2")


def write_at(cluster, contents, offset=0):
    with cluster.connect_client(timeout_s=60) as client:
        for path, data in contents.items():
            with client.open(path, "r+") as file:
                file.write_at(offset, data)


def stop_until_repaired(cluster, name):
    cluster.kill(name)
    time.sleep(5)
    wait_until(lambda: cluster.get_status()["groups"]["degraded"] == 0, 90, 0.5)


def replace_drives(cluster, names):
    """Give the stopped or running servers `names` blank drives, and accept the loss of their old ones."""
    server_count = len(cluster.servers)
    cluster.kill(*names)
    time.sleep(3)
    for name in names:
        cluster.wipe(name)
    cluster.start_daemons(*names, "storage-5")
    wait_until(lambda: sum(disk["is_up"] for disk in cluster.get_status()["disks"]) == server_count, 60)
    time.sleep(3)
    for disk in cluster.get_status()["disks"]:
        if not disk["is_up"]:
            log_event(cluster.try_run("disk", "accept-loss", disk["id"]))
    cluster.wait_until_healthy(90)


def count_blocks(cluster, contents, old_contents=None):
    """Read each block of `contents`, and count the outcomes."""
    outcomes = Counter()
    with cluster.connect_client(timeout_s=30) as client:
        for path, data in contents.items():
            with client.open(path) as file:
                for offset in range(0, len(data), BLOCK_SIZE):
                    block = slice(offset, offset + BLOCK_SIZE)
                    try:
                        actual = file.read_at(offset, BLOCK_SIZE)
                    except OSError as error:
                        outcomes[f"errno {error.errno}"] += 1
                        continue
                    is_old = old_contents and actual == old_contents[path][block]
                    outcomes["current" if actual == data[block] else "old" if is_old else "other"] += 1
    log_event(f"blocks: {dict(outcomes)}; find --damaged: {cluster.try_run('find', '/', '--damaged')}")
    return outcomes
