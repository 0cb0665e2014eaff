"""After a restore, a lost overwrite of migrated data reads as the older bytes, if its file has changed since
the loss (WRONG606).

The overwrite precedes the backup. All flash drives then fail, and `disk accept-loss` makes its blocks give
EIO. The neighbouring blocks are then written; --truncate removes the last byte instead. --control makes no
such change.
"""
import sys
from collections import Counter

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from loss_support import bootstrap_cluster, replace_drives, write_at
from operated_cluster import OperatedCluster

FILE_SIZE, BLOCK_SIZE = 4 * MIB, 4096
NEW_BLOCK = b"N" * BLOCK_SIZE


def count_outcomes(cluster, paths):
    outcomes = Counter()
    with cluster.connect_client(timeout_s=30) as client:
        for path in paths:
            with client.open(path, "r") as file:
                try:
                    outcomes["new" if file.read_at(MIB, BLOCK_SIZE) == NEW_BLOCK else "stale"] += 1
                except OSError:
                    outcomes["error"] += 1
    log_event(f"{dict(outcomes)}; `find --damaged`: {cluster.run('find', '/', '--damaged').stdout.split()}")
    return outcomes


with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    contents = {f"/file-{index}": make_data(index, FILE_SIZE) for index in range(6)}
    cluster.write_files(contents)
    cluster.run("migrate", "/")
    write_at(cluster, dict.fromkeys(contents, NEW_BLOCK), MIB)
    cluster.run("metadata", "backup", cluster.backup_path)
    replace_drives(cluster, ["storage-3", "storage-4", "storage-5"])
    if not IS_CONTROL and "--truncate" in sys.argv:
        with cluster.connect_client(timeout_s=60) as client:
            for path in contents:
                with client.open(path, "r+") as file:
                    file.truncate(FILE_SIZE - 1)
    elif not IS_CONTROL:
        write_at(cluster, dict.fromkeys(contents, b"L" * BLOCK_SIZE), MIB + BLOCK_SIZE)
    outcomes = count_outcomes(cluster, contents)
    assert outcomes["error"] == len(contents), "not every overwritten block gives an error"

    cluster.start_restore()
    cluster.attach_disks()
    outcomes = count_outcomes(cluster, contents)
    exit_with_comparison("each overwritten block gives an error", dict(outcomes), outcomes["stale"])
