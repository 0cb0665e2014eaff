"""After `disk accept-loss`, a former member's old copy undoes the truncation of a migrated file (LOSS605).

Server 5 goes down with the whole files. They are truncated and migrate completely. The other two flash drives
are then destroyed, and server 5 returns. With --control, it returns with a blank drive.
With --open, the files have a writer while the loss is accepted.
"""
import sys

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from loss_support import bootstrap_cluster, replace_drives, stop_until_repaired
from operated_cluster import OperatedCluster

OLD_SIZE, NEW_SIZE = 8 * MIB, MIB + 100


def check_file(client, path):
    """Return a description of each wrong answer. An error is no wrong answer."""
    failures = []
    with client.open(path, "r+") as file:
        if (size := file.stat().size) != NEW_SIZE:
            failures.append(f"{path} has {size} bytes while it is open for writing")
        file.write_at(OLD_SIZE, b"end")
        try:
            hole = file.read_at(NEW_SIZE, OLD_SIZE - NEW_SIZE)
        except OSError as error:
            log_event(f"{path}: {error}")
            return failures
        if nonzero_count := len(hole) - hole.count(0):
            failures.append(f"{path} has {nonzero_count} nonzero bytes in its truncated range")
    return failures


with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    contents = {f"/file-{index}": make_data(index, OLD_SIZE) for index in range(6)}
    cluster.write_files(contents)
    stop_until_repaired(cluster, "storage-5")
    with cluster.connect_client(timeout_s=60) as client:
        for path in contents:
            with client.open(path, "r+") as file:
                file.truncate(NEW_SIZE)
    cluster.run("migrate", "/")
    log_event("the truncated files have migrated")
    with cluster.connect_client(timeout_s=30) as client:
        writers = [client.open(path, "r+") for path in contents if "--open" in sys.argv]
        replace_drives(cluster, ["storage-3", "storage-4", *(["storage-5"] if IS_CONTROL else [])])
        failures = [failure for path in contents for failure in check_file(client, path)]
        for writer in writers:
            writer.close()
    log_event(f"find --damaged: {cluster.try_run('find', '/', '--damaged')}")
    exit_with_comparison(
        f"each file has {NEW_SIZE} bytes, and a later write leaves a hole of zeros",
        "\n  ".join(failures) or "that",
        failures,
    )
