"""A failed disk returns by itself, and its unreadable copy replaces the copy that the repair has made.

One disk gets bad sectors and fails its writes. Its data is restored elsewhere, and `fsck` verifies it. The
disk then accepts writes again, and the bad sectors remain. Once `status` is healthy, one server is lost.
--chunks uses migrated data, with the code 1+1. --control leaves the disk failed.
"""
import sys
import time

from harness.disks import find_all_offsets
from harness.fault_disk import FaultDisk
from harness.script import IS_CONTROL, KIB, MIB, exit_with_comparison, log_event, make_data
from harness.waiting import poll_until, wait_until
from operated_cluster import OperatedCluster

USES_CHUNKS = "--chunks" in sys.argv
SERVER_COUNT = 4
DATA = make_data(0, 8 * MIB)
PATTERN = DATA[64 * KIB:64 * KIB + 64]


def is_repaired():
    status = cluster.get_status()
    stripes, groups = status["stripes"], status["groups"]
    return (
        not all(disk["is_up"] for disk in status["disks"])
        and groups["healthy"] == sum(groups.values())
        and stripes["degraded"] == stripes["incomplete_member_count"] == 0
    )


with OperatedCluster() as cluster:
    for index in range(SERVER_COUNT):
        cluster.add_server([256])
    cluster.bootstrap()
    cluster.run("pool", "set", "capacity", "--code", "1+1")
    cluster.write_files({"/file": DATA})
    offsets = [find_all_offsets(cluster.get_disk_path(index), PATTERN) for index in range(SERVER_COUNT)]
    if USES_CHUNKS:
        cluster.run("migrate", "/file")
        offsets = [
            sorted(set(find_all_offsets(cluster.get_disk_path(index), PATTERN)) - set(offsets[index]))
            for index in range(SERVER_COUNT)
        ]
    failed_index, partner_index = (index for index in range(SERVER_COUNT) if offsets[index])
    failed_name, path = f"storage-{failed_index}", cluster.get_disk_path(failed_index)
    cluster.stop(failed_name)
    device = FaultDisk(cluster.directory, path.rename(path.with_suffix(".backing")))
    cluster.cleanup.callback(device.close)
    path.symlink_to(device.path)
    cluster.start_daemon(failed_name)
    cluster.wait_until_healthy()
    # Moves the end of the disk's log away from the file.
    cluster.write_files({"/other": make_data(1, 24 * MIB)})
    cluster.restart(failed_name)
    cluster.wait_until_healthy()

    log_event(f"the disk of server {failed_index} gets 4 bad blocks, and fails its writes")
    device.set_fault("read_error", offsets[failed_index][0], offsets[failed_index][0] + 12 * KIB)
    device.set_fault("write_error")
    cluster.try_run("fsck", timeout_s=3)
    cluster.write_files({"/later": make_data(2, 8 * MIB)})
    wait_until(is_repaired, 60, 0.3)
    log_event(f"warnings: {cluster.get_status()['warnings']}")
    assert cluster.log_command("fsck")[0] == 0, "the repair has not restored all copies"

    if not IS_CONTROL:
        log_event("the disk accepts writes again")
        device.set_fault("write_error", 0, 0)
        # A fix may keep the disk offline.
        poll_until(lambda: cluster.get_status()["health"] == "healthy", 30, 0.3)
    time.sleep(25 if USES_CHUNKS else 5)  # A former holder deletes its chunks after 10 s.
    status = cluster.get_status()
    log_event(f"health: {status['health']}, problems: {status['problems']}, warnings: {status['warnings']}")

    log_event(f"server {partner_index} is lost")
    cluster.wipe(f"storage-{partner_index}")
    bad_files = cluster.list_bad_files({"/file": DATA}, timeout_s=60)
    exit_with_comparison("/file survives the loss of one server", bad_files or "it does", bad_files)
