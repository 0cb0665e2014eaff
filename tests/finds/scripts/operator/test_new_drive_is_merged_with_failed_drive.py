"""While a replaced flash drive is repaired, `df` pairs its last partition with half of the new drive.

`status` then shows the new drive as down, and `disk drain` of the failed drive's id drains half of the new
drive. --control gives the new drive another size.
"""
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from harness.waiting import poll_until
from operated_cluster import OperatedCluster

OPTIONS = ", partition_count = 2, model = { bandwidth_mib_s = 1, seek_ms = 1, flush_ms = 1 }"


def list_drives(path):
    return [disk for disk in cluster.get_status()["disks"] if disk["path"] == str(path)]


with OperatedCluster() as cluster:
    for index in range(3):
        cluster.add_server([256])
        cluster.add_flash_drive(index, 256, OPTIONS)
    cluster.bootstrap()
    cluster.run("layout", "set", "/", "--stripe-count", 1)
    for attempt in range(8):
        # The file is on one partition of a drive. The bug needs that to be the second.
        cluster.write_files({"/file": make_data(0, 4 * MIB)})
        drives = [disk for disk in cluster.get_status()["disks"] if disk["is_up"] and disk["pool"] == "flash"]
        index = max(drives, key=lambda disk: disk["capacity_bytes"] - disk["free_bytes"])["server"]
        old_path = cluster.servers[index]["disks"].pop()
        (old_ids,) = (drive["partition_ids"] for drive in list_drives(old_path) if drive["is_up"])
        cluster.stop(f"storage-{index}")
        new_path = cluster.add_flash_drive(index, 264 + 8 * attempt if IS_CONTROL else 256, OPTIONS)
        cluster.write_config()
        cluster.start_daemon(f"storage-{index}")
        mixed = poll_until(lambda: [
            drive for drive in list_drives(new_path)
            if drive["mode"] == "active" and len(set(drive["partition_ids"]) & set(old_ids)) == 1
            and len(drive["partition_ids"]) == 2
        ], 5)
        if mixed:
            break
        cluster.wait_until_healthy()
        cluster.run("rm", "/file")
    if mixed:
        (old_id,) = set(mixed[0]["partition_ids"]) & set(old_ids)
        log_event(f"the failed drive has {old_ids}; status has {mixed[0]}")
        cluster.log_command("disk", "drain", old_id)
        cluster.log_command("df")
    exit_with_comparison("no drive has ids of both", [drive["partition_ids"] for drive in mixed], mixed)
