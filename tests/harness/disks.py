"""Damages the disks of a cluster, drops their unflushed writes, and replaces directories with old images."""
import contextlib
import mmap
import os
import shutil
import struct
import subprocess
import time
from pathlib import Path
from random import Random

from harness.cluster import Cluster

_SUPERBLOCKS_SIZE = 8192


def find_all_offsets(path: Path, pattern: bytes, end: int = 256 << 20) -> list[int]:
    offsets: list[int] = []
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents:
        while (offset := contents.find(pattern, offsets[-1] + 1 if offsets else 0, end)) >= 0:
            offsets.append(offset)
    return offsets


def overwrite_range(path: Path, offset: int, data: bytes) -> None:
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def drop_unflushed_writes(cluster: Cluster, server: int, slot: int = 0) -> int:
    """Zero the unflushed ranges in the disk model's ControlBlock (src/disk/controlled_device.cc)."""
    path = cluster.get_disk_path(server, slot)
    with open(f"{path}.control", "r+b") as control_file, path.open("r+b") as disk:
        control = control_file.read()
        first_unflushed, write_count = struct.unpack_from("QQ", control, 48)
        for number in range(first_unflushed, write_count):
            offset, length = struct.unpack_from("QQ", control, 64 + 16 * (number % 4096))
            os.pwrite(disk.fileno(), bytes(length), offset)
        os.pwrite(control_file.fileno(), struct.pack("Q", write_count), 48)
    return write_count - first_unflushed


def damage_last_write(cluster: Cluster, server: int, random: Random) -> None:
    """Invert one byte of the last write that the disk model recorded behind the superblocks."""
    path = cluster.get_disk_path(server)
    control = path.with_suffix(".control").read_bytes()
    (write_count,) = struct.unpack_from("Q", control, 56)
    for number in reversed(range(write_count)):
        offset, length = struct.unpack_from("QQ", control, 64 + 16 * (number % 4096))
        if offset >= _SUPERBLOCKS_SIZE:
            offset += random.randrange(random.choice([32, length]))  # A frame header has 32 bytes.
            with path.open("r+b") as disk:
                os.pwrite(disk.fileno(), bytes([os.pread(disk.fileno(), 1, offset)[0] ^ 0xFF]), offset)
            return


def set_slow_factor(cluster: Cluster, server: int, factor: float) -> None:
    with cluster.get_disk_path(server).with_suffix(".control").open("r+b") as control_file:
        control_file.write(struct.pack("d", factor))


def save_image(cluster: Cluster, daemon: str, name: str) -> None:
    with cluster.pause(daemon):
        time.sleep(0.1)
        copy_directory(cluster, daemon, name)


def copy_directory(cluster: Cluster, daemon: str, name: str) -> None:
    subprocess.run(
        ["cp", "--archive", cluster.directory / daemon, cluster.directory / name], check=True
    )


def restore_image(cluster: Cluster, daemon: str, name: str) -> None:
    shutil.rmtree(path := cluster.directory / daemon)
    (cluster.directory / name).rename(path)


def list_written_ranges(cluster: Cluster, server: int, slot: int = 0) -> list[tuple[int, int]]:
    ranges, end = [], 0
    path = cluster.get_disk_path(server, slot)
    with path.open("rb") as disk, contextlib.suppress(OSError):  # ENXIO at the end.
        while True:
            begin = os.lseek(disk.fileno(), end, os.SEEK_DATA)
            end = os.lseek(disk.fileno(), begin, os.SEEK_HOLE)
            ranges.append((begin, end))
    return ranges
