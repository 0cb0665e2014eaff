#!/usr/bin/env python3
"""A disk returns with an old image, which has a damaged chunk of a removed file.

With --control, the file is not removed.
"""
from harness.disks import copy_directory, find_all_offsets, overwrite_range, restore_image
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison, make_data
from harness.waiting import wait_until

data = make_data(1, 100_000)

with LocalCluster(server_count=3, disk_size="256MiB") as cluster:
    cluster.run("pool", "set", "capacity", "--code", "1+2")
    cluster.run("put", "/dev/stdin", "/file", input=data, text=False)
    cluster.run("migrate", "/file")
    # The disk with the highest id collects its orphans last, 30 s after its start.
    path = max(cluster.get_status()["disks"], key=lambda disk: disk["id"])["path"]
    server = [str(cluster.get_disk_path(index)) for index in range(3)].index(path)
    name = f"storage-{server}"
    with cluster.pause(name):
        copy_directory(cluster, name, "image")
    if not IS_CONTROL:
        cluster.run("rm", "/file")
        wait_until(lambda: " 0 chunks" in cluster.try_run("fsck", "--quick")[1])
    cluster.kill(name)
    restore_image(cluster, name, "image")
    cluster.control("up")
    cluster.wait_until_healthy()
    for offset in find_all_offsets(cluster.get_disk_path(server), data[8192:8256]):
        overwrite_range(cluster.get_disk_path(server), offset, bytes(64))
    status, output = cluster.try_run("fsck")
exit_with_comparison("exit status 0", (status, output), status != 0)
