"""A restore turns a lost overwrite from before the backup into the older bytes, if a migration was running.

Version 2 is written while version 1 migrates, and before the backup. Two flash drives are then lost.
--control takes the backup after the migration.
"""
import time

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from loss_support import bootstrap_cluster, count_blocks, replace_drives, write_at
from operated_cluster import OperatedCluster

with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    old, new = ({f"/file-{index}": make_data(f"{index}/{version}", 8 * MIB) for index in range(6)}
                for version in (1, 2))
    cluster.run("job", "set", "slow", "--weight", 1)
    source_path = cluster.directory / "source"
    environment = cluster.environment | {"FAIRFS_JOB": "slow"}
    for path, data in old.items():
        source_path.write_bytes(data)
        cluster.run("put", source_path, path, env=environment)
    cluster.run("job", "set", "slow", "--limit", "6MiB/s")
    migration = cluster.start_command("migrate", "migrate", "/", env=environment)
    time.sleep(11)
    write_at(cluster, new)
    log_event(f"migration after the overwrite: {migration.poll()}")
    if IS_CONTROL:
        migration.wait(90)
    cluster.run("metadata", "backup", cluster.backup_path)
    log_event(f"migration after the backup: {migration.poll()}")
    log_event(f"migration: {migration.wait(90)} {cluster.read_log('migrate')}")
    log_event(cluster.get_status()["migration"])
    replace_drives(cluster, ["storage-3", "storage-4"])
    before = count_blocks(cluster, new, old)
    cluster.start_restore()
    cluster.attach_disks()
    after = count_blocks(cluster, new, old)
    exit_with_comparison("version 2 or EIO", (before, after), after["old"] or after["other"])
