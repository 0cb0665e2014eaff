"""`metadata attach --force` gives a dead hard disk's chunks to flash drives, which then take new chunks too.

Three servers have a hard disk (code 2+1) and three a flash drive. --control loses the disk without a restore.
"""
import time

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from loss_support import bootstrap_cluster
from operated_cluster import OperatedCluster


def get_used_flash_mib():
    disks = [disk for disk in cluster.get_status()["disks"] if disk["pool"] == "flash"]
    return sum(disk["capacity_bytes"] - disk["free_bytes"] for disk in disks) >> 20


with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    cluster.run("pool", "set", "capacity", "--code", "2+1")
    contents = {f"/file-{index}": make_data(index, 16 * MIB) for index in range(24)}
    cluster.write_files(contents)
    cluster.run("migrate", "/")
    cluster.run("metadata", "backup", cluster.backup_path)
    time.sleep(5)
    initial_mib = get_used_flash_mib()
    if IS_CONTROL:
        cluster.kill("storage-0")
        time.sleep(5)
        cluster.run("disk", "accept-loss", "--server", 0)
    else:
        cluster.erase_metadata()
        cluster.run("metadata", "restore", cluster.backup_path)
        cluster.start_daemons("metadata-0", *(f"storage-{index}" for index in range(1, 6)))
        cluster.run("metadata", "attach", "--force", timeout_s=120)
    time.sleep(40)
    cluster.log_command("status")
    log_event(f"bad files: {cluster.list_bad_files(contents)}")
    used_mib = get_used_flash_mib()
    exit_with_comparison(f"{initial_mib} MiB of flash are used", used_mib, used_mib > initial_mib + 100)
