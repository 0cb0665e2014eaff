"""A restore returns a former member's old copy, and deletes the migrated data that the backup describes.

Version 2 is written before the backup and migrates after it. The files do not change after the backup.
The loss of two flash drives is accepted, and version 2 reads right. --control migrates before the backup.
--force gives the drives up with `metadata attach --force`. --open migrates files that are open for writing.
--wait counts the chunks a minute after the restore.
"""
import sys
import time

from harness.script import IS_CONTROL, KIB, exit_with_comparison, log_event, make_data
from loss_support import bootstrap_cluster, count_blocks, replace_drives, stop_until_repaired, write_at
from operated_cluster import OperatedCluster

SIZES_KIB = (256, 4096)


def count_by_size():
    return {size: dict(count_blocks(cluster, {path: data for path, data in new.items()
                                              if len(data) == size * KIB}, old)) for size in SIZES_KIB}


with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    old, new = ({f"/file-{size}-{index}": make_data(f"{size}/{index}/{version}", size * KIB)
                 for size in SIZES_KIB for index in range(12 if size < 1024 else 4)} for version in (1, 2))
    cluster.write_files(old)
    stop_until_repaired(cluster, "storage-5")
    write_at(cluster, new)
    if IS_CONTROL:
        cluster.run("migrate", "/")
    cluster.run("metadata", "backup", cluster.backup_path)
    with cluster.connect_client() as client:
        files = [client.open(path, "r+") for path in new if "--open" in sys.argv]
        cluster.run("migrate", "/")
        for file in files:
            file.close()
    if "--force" in sys.argv:
        cluster.wipe("storage-3")
        cluster.wipe("storage-4")
        cluster.start_restore()
        cluster.log_command("metadata", "attach", "--force", timeout_s=120)
    else:
        replace_drives(cluster, ["storage-3", "storage-4"])
        log_event(f"before the restore: {count_by_size()}")
        cluster.log_command("fsck")
        cluster.start_restore()
        cluster.attach_disks()
    cluster.log_command("status", "--wait", 30, timeout_s=90)
    outcomes = count_by_size()
    if "--wait" in sys.argv:
        time.sleep(60)
    cluster.log_command("fsck")
    is_wrong = any("old" in counts or "other" in counts for counts in outcomes.values())
    exit_with_comparison("version 2 or EIO in every block", outcomes, is_wrong)
