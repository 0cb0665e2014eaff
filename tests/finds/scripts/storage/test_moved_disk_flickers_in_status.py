#!/usr/bin/env python3
"""A disk fails in one server and is moved to another. `status` must show it as reporting, with its load.

With --control, the first server is restarted afterwards.
"""
import time

from harness.fault_disk import FaultDisk
from harness.files import put_files
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison
from harness.waiting import wait_until

SAMPLE_COUNT = 40
OPTIONS = ["--disks-per-server", 2, "--metadata-servers", 1, "--etcd-members", 1]

with LocalCluster(disk_size="64MiB", options=OPTIONS, has_child_daemons=True) as cluster:
    link, moved_path = cluster.get_disk_path(0), cluster.get_disk_path(1, 2)
    link.rename(moved_path)
    device = FaultDisk(cluster.directory, moved_path)
    cluster.cleanup.callback(device.close)
    link.symlink_to(device.path)
    cluster.start_all()
    link.unlink()
    device.set_fault("write_error")
    put_files(cluster, "files", 8, MIB)
    wait_until(lambda: "No such file" in cluster.read_log("storage-0"))

    line = next(line for line in cluster.config_path.read_text().splitlines() if "storage-1/disk-1" in line)
    cluster.edit_config(line, line + "\n" + line.replace("disk-1", "disk-2"))
    cluster.restart("storage-1")
    if IS_CONTROL:
        cluster.restart("storage-0")
    wait_until(lambda: "slot 2 is registered" in cluster.read_log("storage-1"))
    time.sleep(2)
    count = 0
    for _ in range(SAMPLE_COUNT):
        count += any("has not reported" in problem for problem in cluster.get_status()["problems"])
        time.sleep(0.07)
exit_with_comparison('no "has not reported"', f"{count} of {SAMPLE_COUNT} samples have it", count != 0)
