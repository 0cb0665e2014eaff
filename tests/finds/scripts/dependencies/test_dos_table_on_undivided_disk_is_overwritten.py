"""A drained hard disk with a new DOS partition table and ext4 is overwritten, not refused (LOSS611).

fdisk and sfdisk keep the first 440 bytes, so both superblock copies stay valid. The script writes the bytes
that they write; with --sfdisk it runs sfdisk from PATH. --undrained leaves out the drain. --control also
zeroes the first 440 bytes.
"""
import hashlib
import os
import struct
import sys
import time

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from loop_devices import DeviceCluster, run_tool


def write_bytes(drive, offset, data):
    with open(drive, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)


def compute_digests(drive):
    with open(drive, "rb") as file:
        return [hashlib.md5(block).digest() for block in iter(lambda: file.read(MIB), b"")]


def get_table_type(drive):
    return run_tool("blkid", "--probe", "--output", "value", "--match-tag", "PTTYPE", drive).stdout.strip()


with DeviceCluster() as cluster:
    for _ in range(3):
        cluster.add_server([256, 256])
    cluster.bootstrap()
    drive = cluster.servers[0]["disks"][1]
    if "--undrained" not in sys.argv:
        cluster.run("disk", "drain", cluster.find_disk(drive)["id"])
    cluster.stop("storage-0")
    if "--sfdisk" in sys.argv:
        run_tool("sfdisk", drive, input="label: dos\nstart=1MiB,size=100MiB\n", check=True)
    else:
        entry = struct.pack("<B3sB3sII", 0, b"\x20\x21\0", 0x83, b"\xfe\xff\xff", 2048, 100 * 2048)
        write_bytes(drive, 440, b"\x12\x34\x56\x78\0\0" + entry + bytes(48) + b"\x55\xaa")
    if IS_CONTROL:
        write_bytes(drive, 0, bytes(440))
    tree = cluster.directory / "tree"
    tree.mkdir()
    (tree / "results").write_bytes(make_data(1, 20 * MIB))
    options = f"offset={MIB},nodiscard,lazy_itable_init=1,lazy_journal_init=1"
    run_tool("mkfs.ext4", "-qF", "-b", 4096, "-E", options, "-d", tree, drive, "100M", check=True)
    old_digests = compute_digests(drive)
    assert get_table_type(drive) == "dos", "blkid finds no partition table"

    cluster.start_daemon("storage-0")
    time.sleep(5)
    (cluster.directory / "input").write_bytes(make_data(2, 8 * MIB))
    for index in range(6):
        cluster.run("put", cluster.directory / "input", f"/file-{index}")
    log_event(f"problems: {cluster.get_status()['problems']}")
    cluster.stop("storage-0")
    changed = [index for index, digest in enumerate(compute_digests(drive)) if digest != old_digests[index]]
    exit_with_comparison(
        "the drive is refused and unchanged, with its dos partition table",
        f"changed MiB: {changed}; partition table: {get_table_type(drive) or 'none'}",
        changed,
    )
