"""Disks that drop out and return while their server keeps running, on real processes."""
import os
from pathlib import Path

import pytest
from conftest import run_program, wait_until
from harness.fault_disk import FaultDisk
from harness.files import compare_files, put_files

MIB = 1 << 20
CLUSTER = ("--servers", 3, "--disk-size", "64MiB", "--metadata-servers", 1, "--etcd-members", 1)
FLASH = ("--flash-per-server", 1, "--flash-size", "2GiB")  # Large enough for two partitions.

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="FaultDisk needs root")


def has_problem(cluster, text):
    return any(text in problem for problem in cluster.get_status()["problems"])


def list_disk_ids(cluster):
    return sorted(disk["id"] for disk in cluster.get_status()["disks"])


def count_rings(pid):
    return sum("io_uring" in os.path.realpath(path) for path in Path(f"/proc/{pid}/fd").iterdir())


@pytest.mark.parametrize(
    "name, blank_message", [("disk-0", "no valid superblock"), ("flash-0", "has 1 partitions")]
)
def test_only_the_same_disk_returns_without_a_restart(start_cluster, name, blank_message):
    cluster = start_cluster(*CLUSTER, *(FLASH if name == "flash-0" else ()))
    cluster.kill("storage-0")
    link, backing_path = cluster.directory / "storage-0" / name, cluster.directory / "backing"
    link.rename(backing_path)
    device = FaultDisk(cluster.directory, backing_path)
    try:
        link.symlink_to(device.path)
        cluster.control("restart", "--server", 0)
        cluster.wait_until_healthy()
        contents = put_files(cluster, "before", 2, 2 * MIB)
        pid, disk_ids = cluster.get_pid("storage-0"), list_disk_ids(cluster)
        ring_count = count_rings(pid)

        link.unlink()
        device.set_fault("write_error")
        contents |= put_files(cluster, "during", 2, 2 * MIB)
        wait_until(lambda: has_problem(cluster, "No such file"))
        assert not link.exists()
    finally:
        device.close()

    blank_path = cluster.directory / "blank"
    blank_path.touch()
    os.truncate(blank_path, backing_path.stat().st_size)
    blank_path.rename(link)
    wait_until(lambda: has_problem(cluster, blank_message))
    assert link.stat().st_blocks == 0

    run_program(["cp", "--sparse=always", cluster.directory / "storage-1" / name, blank_path], 60)
    os.utime(blank_path, (0, 0))
    blank_path.rename(link)
    wait_until(lambda: has_problem(cluster, "the device has uuid"))
    assert link.stat().st_mtime == 0

    backing_path.rename(link)
    cluster.wait_until_healthy()
    assert (cluster.get_pid("storage-0"), list_disk_ids(cluster)) == (pid, disk_ids)
    assert count_rings(pid) <= ring_count
    assert compare_files(cluster, contents) == []
    cluster.run("fsck")
