"""Flash drives that are divided into partitions, on real processes."""
import json
import os

from conftest import wait_until
from harness.files import compare_files, put_files

MIB = 1 << 20
CLUSTER = ("--servers", 3, "--disk-size", "256MiB", "--metadata-servers", 1, "--etcd-members", 1)


def list_drives(cluster):
    disks = json.loads(cluster.run("df", "--json").stdout)["disks"]
    return [disk for disk in disks if disk["pool"] == "flash" and disk["mode"] != "removed"]


def count_partitions(cluster):
    return sorted((drive["server"], len(drive["partition_ids"])) for drive in list_drives(cluster))


def test_a_divided_drive_is_listed_replaced_and_drained_as_one_disk(start_cluster):
    cluster = start_cluster(*CLUSTER, "--flash-per-server", 1, "--flash-size", "2GiB")
    assert count_partitions(cluster) == [(0, 2), (1, 2), (2, 2)]
    assert "3 of 3 disks up" in cluster.run("status", "--wait", 60).stdout
    contents = put_files(cluster, "data", 2, 20 * MIB)

    # Erasing the two ends of a drive must not leave it the store of its second partition.
    old_ids = next(drive["partition_ids"] for drive in list_drives(cluster) if drive["server"] == 0)
    cluster.kill("storage-0")
    with open(cluster.directory / "storage-0" / "flash-0", "r+b") as file:
        for offset, whence in [(0, os.SEEK_SET), (-MIB, os.SEEK_END)]:
            file.seek(offset, whence)
            file.write(bytes(MIB))
    cluster.control("restart", "--server", 0)
    cluster.wait_until_healthy()
    wait_until(lambda: count_partitions(cluster) == [(0, 2), (1, 2), (2, 2)])
    assert not any(set(old_ids) & set(drive["partition_ids"]) for drive in list_drives(cluster))

    drive = next(drive for drive in list_drives(cluster) if drive["server"] == 1)
    assert cluster.run("disk", "drain", drive["partition_ids"][1]).stdout.count("is removed") == 2
    assert count_partitions(cluster) == [(0, 2), (2, 2)]
    assert compare_files(cluster, contents) == []


def test_a_drive_keeps_its_partitions_whatever_the_cluster_file_says(start_cluster):
    cluster = start_cluster(*CLUSTER, "--flash-per-server", 1, "--flash-size", "256MiB")
    contents = put_files(cluster, "data", 2, 5 * MIB)
    cluster.edit_config('pool = "flash"', 'pool = "flash", partition_count = 3')
    cluster.wipe("storage-2")
    for server in (2, 0):
        cluster.control("restart", "--server", server)
        cluster.wait_until_healthy()
    wait_until(lambda: count_partitions(cluster) == [(0, 1), (1, 1), (2, 3)])
    contents |= put_files(cluster, "more", 2, 20 * MIB)

    cluster.edit_config(", partition_count = 3", "")
    cluster.control("restart", "--server", 2)
    cluster.wait_until_healthy()
    assert count_partitions(cluster) == [(0, 1), (1, 1), (2, 3)]
    assert compare_files(cluster, contents) == []

    # The blank replacement has one partition, and succeeds all three.
    cluster.wipe("storage-2")
    cluster.control("restart", "--server", 2)
    cluster.wait_until_healthy()
    wait_until(lambda: count_partitions(cluster) == [(0, 1), (1, 1), (2, 1)])
    assert compare_files(cluster, contents) == []
