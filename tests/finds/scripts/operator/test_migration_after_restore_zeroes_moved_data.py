"""After a restore, migration turns the EIO of units that moved off a slow server into zeros.

A checkpoint is open during the backup, and one server's link is slow afterwards. No file is truncated.
--control limits no link, so nothing moves.
"""
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from linked_cluster import LinkedCluster

enter_private_namespaces()
BLOCK_SIZE, BLOCK_COUNT = MIB // 4, 1024
FIRST_BLOCKS = [0, 4, 8, 16, 32, 64, 128, 256, 512, BLOCK_COUNT - 1]  # These allocate every segment.

with LinkedCluster(6, (2048,)) as cluster:

    def classify_blocks() -> Counter[str]:
        outcomes = Counter()
        with cluster.connect_client(timeout_s=30) as client, client.open("/checkpoint") as file:
            for block in range(BLOCK_COUNT):
                try:
                    data = file.read_at(block * BLOCK_SIZE, BLOCK_SIZE)
                except OSError as error:
                    assert error.errno == 5, error
                    outcomes["EIO"] += 1
                    continue
                is_written = data == make_data(block, BLOCK_SIZE)
                outcomes["written data" if is_written else "other data" if any(data) else "zeros"] += 1
        return outcomes

    with cluster.connect_client(timeout_s=60) as client, client.open("/checkpoint", "w") as file:

        def write_block(block: int) -> None:
            file.write_at(block * BLOCK_SIZE, make_data(block, BLOCK_SIZE))

        for block in FIRST_BLOCKS:
            write_block(block)
        cluster.run("metadata", "backup", cluster.backup_path)
        for node in [] if IS_CONTROL else cluster.storage_nodes:
            cluster.limit_link(node, 20 if node == "storage-0" else 200)
        with ThreadPoolExecutor(32) as executor:
            list(executor.map(write_block, random.sample(range(BLOCK_COUNT), BLOCK_COUNT)))
    log_event(f"{cluster.get_status()['segment_move_count']} moves")
    for node in cluster.storage_nodes:
        cluster.limit_link(node, 10_000)
    cluster.restore_metadata()
    outcomes = classify_blocks()
    log_event(f"after the restore: {dict(outcomes)}")
    cluster.log_command("migrate", "/")
    outcomes = classify_blocks()
    wrong_count = outcomes["zeros"] + outcomes["other data"]
    exit_with_comparison("written data or EIO in each block", dict(outcomes), wrong_count)
