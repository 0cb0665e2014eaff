"""After a restore, a former member's old copy silently replaces newer, fully migrated data (LOSS605).

The files do not change after the backup. By default the loss of two flash drives is accepted before the
restore; with --force, `metadata attach --force` gives them up. --control backs up after `accept-loss`.
"""
import sys

from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from loss_support import bootstrap_cluster, count_blocks, replace_drives, stop_until_repaired, write_at
from operated_cluster import OperatedCluster

with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    old, new = ({f"/file-{index}": make_data(f"{index}/{version}", 4 * MIB) for index in range(6)}
                for version in (1, 2))
    cluster.write_files(old)
    stop_until_repaired(cluster, "storage-5")
    write_at(cluster, new)
    cluster.run("migrate", "/")
    cluster.run("metadata", "backup", cluster.backup_path)
    if "--force" in sys.argv:
        cluster.wipe("storage-3")
        cluster.wipe("storage-4")
        cluster.start_restore()
        cluster.log_command("metadata", "attach", "--force", timeout_s=120)
    else:
        replace_drives(cluster, ["storage-3", "storage-4"])
        assert set(count_blocks(cluster, new, old)) == {"current"}, "the data is wrong before the restore"
        if IS_CONTROL:
            cluster.run("metadata", "backup", cluster.backup_path)
        cluster.start_restore()
        cluster.attach_disks()
    cluster.log_command("status", "--wait", 60, timeout_s=90)
    cluster.log_command("fsck")
    outcomes = count_blocks(cluster, new, old)
    exit_with_comparison("no block has the old version", dict(outcomes), outcomes["old"] or outcomes["other"])
