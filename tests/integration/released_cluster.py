"""Writes the cluster archive that test_released_cluster.py opens, with the program named by FAIRFS_BINARY.

Usage: PYTHONPATH=tests released_cluster.py ARCHIVE.tar.xz
"""
import fcntl
import hashlib
import json
import os
import random
import signal
import stat
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from conftest import BINARY, Cluster, wait_until
from mount_support import mount_cluster

MIB = 1 << 20
SERVER_COUNT = 4
SETTING_COMMANDS = [
    ("job", "set", "ocean", "--weight", 8, "--limit", "100MiB/s", "--account", "lab", "--owner", "any"),
    ("account", "set", "lab", "--weight", 3),
    ("quota", "set", 1234, "--bytes", "10GiB", "--files", 77),
    ("layout", "set", "/tree/narrow", "--stripe-unit", "128KiB", "--stripe-count", 1),
    ("layout", "set", "/tree/capacity", "--write-pool", "capacity"),
    ("pool", "set", "capacity", "--code", "2+1"),
    ("trash", "set", "/tree/trash", "--retention", "36500d", "--min-age", 0),
]


def describe_entry(path):
    status = path.lstat()
    description = {"mode": status.st_mode, "uid": status.st_uid, "gid": status.st_gid,
                   "link_count": status.st_nlink, "inode": status.st_ino, "modified": status.st_mtime_ns}
    if stat.S_ISLNK(status.st_mode):
        description["target"] = os.readlink(path)
    elif stat.S_ISREG(status.st_mode):
        description["size"] = status.st_size
        with open(path, "rb") as file:
            digest = hashlib.sha256(file.read(16 * MIB))
            file.seek(max(status.st_size - MIB, 0))
            digest.update(file.read())
        description["digest"] = digest.hexdigest()
        description["attributes"] = {name: os.getxattr(path, name).hex() for name in os.listxattr(path)}
    return description


def describe_tree(root):
    return {str(path.relative_to(root)): describe_entry(path) for path in sorted(root.rglob("*"))}


def generate_data(generator, size):
    """Return data that differs in every block and compresses well."""
    return b"".join(generator.randbytes(8) * 512 for _ in range(size // 4096 + 1))[:size]


def write_tree(root, generator):
    for index in range(20):
        (root / f"small-{index}").write_bytes(generate_data(generator, index * 1000))
    for path in root / "wide", root / "narrow/file", root / "capacity/file", root / "truncated":
        path.write_bytes(generate_data(generator, 3 * MIB + 17))
    os.truncate(root / "truncated", MIB + 5)
    os.truncate(root / "truncated", 2 * MIB)
    with open(root / "sparse", "wb") as file:
        file.seek(1 << 40)
        file.write(b"far")
    os.link(root / "wide", root / "link")
    os.symlink("narrow/file", root / "symlink")
    os.mkfifo(root / "fifo")
    os.setxattr(root / "wide", "user.units", b"kelvin")
    os.chown(root / "small-3", 1234, 4321)
    os.chmod(root / "small-4", 0o2750)
    with open(root / "overwritten", "wb", buffering=0) as file:  # Exceeds the disks, so they clean.
        for _ in range(3000):
            os.pwrite(file.fileno(), generate_data(generator, 60_000), generator.randrange(8 * MIB))


def write_migrated_files(cluster, root, generator):
    sizes = {"small": 5000, "whole": 5 * MIB + 17, "overwritten": 4 * MIB, "truncated": 3 * MIB}
    for name, size in sizes.items():
        (root / "migrated" / name).write_bytes(generate_data(generator, size))
    cluster.run("migrate", "/tree/migrated")
    with open(root / "migrated/overwritten", "r+b", buffering=0) as file:
        for offset in 100, MIB - 3000, 4 * MIB - 1000:
            os.pwrite(file.fileno(), generate_data(generator, 10_000), offset)
    os.truncate(root / "migrated/truncated", MIB + 5)
    os.truncate(root / "migrated/truncated", 2 * MIB)


def fill_trash(cluster, root, generator):
    """Remove a replicated and a migrated file, and return their descriptions by name."""
    for name in "replicated", "migrated":
        (root / "trash" / name).write_bytes(generate_data(generator, 2 * MIB + 9))
    os.setxattr(root / "trash/migrated", "user.units", b"metre")
    cluster.run("migrate", "/tree/trash/migrated")
    descriptions = describe_tree(root / "trash")
    for name in descriptions:
        os.unlink(root / "trash" / name)
        wait_until(lambda: name in cluster.run("trash", "list", "/tree/trash").stdout)
    return descriptions


def crash_with_pending_work(cluster, root):
    """Kill every daemon while the leader has locks, handles, a deletion and a truncation in progress."""
    for name in "unlinked", "deleted", "truncating":
        (root / name).write_bytes(b"x" * 2 * MIB)
    descriptor = os.open(root / "unlinked", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    os.unlink(root / "unlinked")
    for index in range(SERVER_COUNT):
        os.kill(cluster.get_pid(f"storage-{index}"), signal.SIGSTOP)
    cluster.run("rm", "/deleted")
    subprocess.Popen(["truncate", "--size", "100", root / "truncating"], stderr=subprocess.DEVNULL)
    time.sleep(0.5)
    cluster.control("kill", "--server", "all")


def write_archive(archive, directory):
    cluster = Cluster(directory / "cluster")
    flash_options = ("--flash-per-server", 1, "--flash-size", "64MiB")
    cluster.control("up", "--servers", SERVER_COUNT, "--disk-size", "64MiB", *flash_options)
    # Each file stays where this script puts it, however late a test opens the archive.
    with open(cluster.directory / "cluster.toml", "a") as config:
        config.write("\n[migration]\nautomatic = false\n")
    cluster.control("restart", "--server", "all")
    cluster.run("status", "--wait", 60)
    with mount_cluster(cluster, directory / "mount") as root:
        for name in "narrow", "capacity", "migrated", "trash":
            (root / "tree" / name).mkdir(parents=True)
        for command in SETTING_COMMANDS:
            cluster.run(*command)
        generator = random.Random(1)
        write_tree(root / "tree", generator)
        write_migrated_files(cluster, root / "tree", generator)
        trash = fill_trash(cluster, root / "tree", generator)
        (cluster.directory / "trash.json").write_text(json.dumps(trash, indent=1))
        cluster.control("restart", "--server", 0)
        cluster.run("status", "--wait", 60)
        (cluster.directory / "tree.json").write_text(json.dumps(describe_tree(root / "tree"), indent=1))
        cluster.run("metadata", "backup", cluster.directory / "backup")
        crash_with_pending_work(cluster, root)
    excluded = ["--exclude=./run", "--exclude=./logs", "--exclude=*.key*", "--exclude=tls", "--exclude=LOG*"]
    subprocess.run(["tar", "--sparse", *excluded, "-cJf", archive, "-C", cluster.directory, "."], check=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        print(f"writing with {BINARY}")
        write_archive(Path(sys.argv[1]).resolve(), Path(temporary_directory))
