"""A flash drive that was never drained, and is reused without a partition table, is overwritten (LOSS611).

The drive is still in the cluster file when its server next starts. The script writes the start of the header
that mdadm puts at 4 KiB, and creates ext4 at 1 MiB. --swap runs mkswap instead. --control also writes a boot
signature, as a partition table has.
"""
import hashlib
import os
import struct
import sys
import time

from harness.script import IS_CONTROL, KIB, MIB, exit_with_comparison, log_event, make_data
from loop_devices import DeviceCluster, run_tool

DRIVE_MIB = 256
RAID_MAGIC, RAID_HEADER_OFFSET = 0xA92B4EFC, 4 * KIB


def write_bytes(drive, offset, data):
    with open(drive, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)


def create_raid_member(drive, tree):
    tree.mkdir()
    (tree / "results").write_bytes(make_data(1, 20 * MIB))
    write_bytes(drive, RAID_HEADER_OFFSET, struct.pack("<II", RAID_MAGIC, 1).ljust(4 * KIB, b"\0"))
    options = f"offset={MIB},nodiscard,lazy_itable_init=1,lazy_journal_init=1"
    run_tool("mkfs.ext4", "-qF", "-b", 4096, "-E", options, "-d", tree, drive, "100M", check=True)


def compute_digests(drive):
    with open(drive, "rb") as file:
        return [hashlib.md5(block).digest() for block in iter(lambda: file.read(MIB), b"")]


with DeviceCluster() as cluster:
    for index in range(3):
        cluster.add_server([512])
        cluster.disk_options[cluster.add_disk(index, DRIVE_MIB)] = 'pool = "flash", partition_count = 2'
    cluster.bootstrap()
    drive = cluster.servers[0]["disks"][1]
    cluster.stop("storage-0")
    if "--swap" in sys.argv:
        run_tool("mkswap", drive, check=True)
    else:
        create_raid_member(drive, cluster.directory / "tree")
    if IS_CONTROL:
        write_bytes(drive, 510, b"\x55\xaa")
    old_digests = compute_digests(drive)

    cluster.start_daemon("storage-0")
    time.sleep(5)
    (cluster.directory / "input").write_bytes(make_data(2, 8 * MIB))
    for index in range(6):
        cluster.run("put", cluster.directory / "input", f"/file-{index}")
    log_event(f"problems: {cluster.get_status()['problems']}")
    cluster.stop("storage-0")
    changed = [index for index, digest in enumerate(compute_digests(drive)) if digest != old_digests[index]]
    exit_with_comparison("the drive is refused and unchanged", f"changed MiB: {changed}", changed)
