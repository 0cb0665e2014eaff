"""A failed disk returns by a restart during its repair, and its unreadable copy counts as synced (LOSS704).

The disk gets bad sectors and fails its writes. A limit on `system.repair` keeps the replacement unfinished.
The disk then accepts writes again, and its server restarts. Once `status` is healthy, one server is lost.
--control lets the repair finish before the restart.
"""
import time

from harness.disks import find_all_offsets
from harness.fault_disk import FaultDisk
from harness.script import IS_CONTROL, KIB, MIB, exit_with_comparison, log_event, make_data
from harness.waiting import poll_until, wait_until
from operated_cluster import OperatedCluster

SERVER_COUNT = 3
DATA = make_data(0, 48 * MIB)
PATTERN = DATA[64 * KIB:64 * KIB + 64]


def are_groups_healthy():
    groups = cluster.get_status()["groups"]
    return groups["healthy"] == sum(groups.values())


def set_repair_limit(limit):
    cluster.run("job", "set", "system.repair", "--weight", 2, "--limit", limit)


with OperatedCluster() as cluster:
    for index in range(SERVER_COUNT):
        cluster.add_server([256])
    cluster.bootstrap()
    cluster.run("layout", "set", "/", "--stripe-count", 1)
    cluster.write_files({"/file": DATA})
    offsets = [find_all_offsets(cluster.get_disk_path(index), PATTERN) for index in range(SERVER_COUNT)]
    failed_index, partner_index = (index for index in range(SERVER_COUNT) if offsets[index])
    failed_name, path = f"storage-{failed_index}", cluster.get_disk_path(failed_index)
    cluster.stop(failed_name)
    device = FaultDisk(cluster.directory, path.rename(path.with_suffix(".backing")))
    cluster.cleanup.callback(device.close)
    path.symlink_to(device.path)
    cluster.start_daemon(failed_name)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        set_repair_limit("512KiB/s")

    log_event(f"the disk of server {failed_index} gets 4 bad blocks, and fails its writes")
    device.set_fault("read_error", offsets[failed_index][0], offsets[failed_index][0] + 12 * KIB)
    device.set_fault("write_error")
    cluster.start_command("fsck", "fsck")
    wait_until(lambda: not cluster.find_disk(path)["is_up"], 30, 0.2)
    cluster.kill("fsck")
    (spare_index,) = set(range(SERVER_COUNT)) - {failed_index, partner_index}
    wait_until(lambda: find_all_offsets(cluster.get_disk_path(spare_index), PATTERN), 60, 0.5)
    if IS_CONTROL:
        wait_until(are_groups_healthy, 60, 0.3)
    assert IS_CONTROL or not are_groups_healthy(), "the repair has already ended"
    log_event(f"server {spare_index} has copied the damaged blocks; {cluster.get_status()['groups']}")

    cluster.stop(failed_name)
    device.set_fault("write_error", 0, 0)
    cluster.start_daemon(failed_name)
    # A fix may verify the copy, finish the replacement, or keep the disk offline.
    poll_until(lambda: cluster.get_status()["health"] == "healthy", 15, 0.3)
    set_repair_limit("1GiB/s")
    wait_until(are_groups_healthy, 60, 0.3)
    time.sleep(3)
    status = cluster.get_status()
    log_event(f"health: {status['health']}, problems: {status['problems']}, warnings: {status['warnings']}")

    log_event(f"server {partner_index} is lost")
    cluster.wipe(f"storage-{partner_index}")
    bad_files = cluster.list_bad_files({"/file": DATA}, timeout_s=60)
    exit_with_comparison("/file survives the loss of one server", bad_files or "it does", bad_files)
