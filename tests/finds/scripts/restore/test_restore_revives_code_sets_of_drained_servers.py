"""Without a fault, a restore leaves the cluster waiting for drained servers for ever.

The backup has no migrated data. Later, other files migrate, and two of five servers are drained and switched
off. --control creates no file after the backup.
"""
import time

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from operated_cluster import OperatedCluster

with OperatedCluster() as cluster:
    for _ in range(5):
        cluster.add_server([512])
    cluster.bootstrap()
    cluster.run("pool", "set", "capacity", "--code", "1+1")
    time.sleep(3)
    contents = {f"/file-{index}": make_data(index, 2 * MIB) for index in range(20)}
    cluster.write_files(contents)
    cluster.run("metadata", "backup", cluster.backup_path)
    if not IS_CONTROL:
        later_contents = {f"/later-{index}": make_data(index, 2 * MIB) for index in range(10)}
        cluster.write_files(later_contents)
        for path in later_contents:
            cluster.run("migrate", path)
    for index in (0, 1):
        cluster.drain_server(index)
    cluster.wait_until_healthy(90)

    cluster.start_restore()
    cluster.attach_disks()
    exit_status, _ = cluster.log_command("status", "--wait", 100, timeout_s=120)
    if exit_status:
        cluster.log_command("fsck", "--quick")
        for disk in cluster.get_status()["disks"]:
            if not disk["is_up"]:
                cluster.log_command("disk", "accept-loss", disk["id"])
        cluster.log_command("migrate", "/", timeout_s=20)
        cluster.log_command("status")
    log_event(f"bad files: {cluster.list_bad_files(contents)}")
    exit_with_comparison("`status --wait` succeeds", f"exit status {exit_status}", exit_status)
