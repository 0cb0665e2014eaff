"""Runs `mount -a` with the fstab line of docs/install.md while the file system is mounted and in use.

Expected: mount(8) skips the entry, and a running job still sees another node's writes.
With --control, `mount -a` is not repeated.
"""
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from host_support import IS_CONTROL, MIB, SOURCE_DIRECTORY, create_cluster, enter_namespaces, get_outcome


def install_programs(cluster):
    """Put fairfs and mount.fairfs into /usr/sbin, in this mount namespace only."""
    directory = cluster.directory / "sbin"
    directory.mkdir()
    shutil.copy(SOURCE_DIRECTORY / "packaging/mount.fairfs", directory)
    shutil.copy(cluster.program, directory)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)  # Keeps the host's utab unchanged.
    subprocess.run(
        ["mount", "-t", "overlay", "overlay", "-o", f"lowerdir={directory}:/usr/sbin", "/usr/sbin"],
        check=True,
    )


def count_sent_bytes(descriptor):
    """Copy the file with sendfile until it reports the end, as shutil.copyfile and web servers do."""
    with tempfile.TemporaryFile() as output:
        offset = 0
        while sent_size := os.sendfile(output.fileno(), descriptor, offset, 8 * MIB):
            offset += sent_size
        return offset


def main():
    enter_namespaces()
    with create_cluster(server_count=3) as cluster:
        cluster.bootstrap()
        other_node = cluster.mount("other-node")
        install_programs(cluster)
        scratch = cluster.directory / "scratch"
        scratch.mkdir()
        fstab_path = cluster.directory / "fstab"
        fstab_path.write_text(f"{cluster.config_path} {scratch} fairfs _netdev,nofail 0 0\n")

        def mount_all():
            subprocess.run(["mount", "-a", "--fstab", fstab_path], check=True, timeout=60)
            cluster.mount_points.append(scratch)

        mount_all()
        for name in ("input", "result"):
            (scratch / name).write_bytes(b"a" * MIB)
        working_directory = os.open(scratch, os.O_RDONLY | os.O_DIRECTORY)
        descriptor = os.open(scratch / "input", os.O_RDONLY)
        if not IS_CONTROL:
            mount_all()
        with open(other_node / "input", "ab") as file:
            file.write(b"b" * MIB)

        expected = {"mount count": 1, "sendfile size": 2 * MIB, "rename": None}
        actual = {
            "mount count": Path("/proc/self/mounts").read_text().count(f" {scratch} "),
            "sendfile size": count_sent_bytes(descriptor),
            "rename": get_outcome(
                lambda: os.rename("result", scratch / "done", src_dir_fd=working_directory)
            ),
        }
        os.close(descriptor)
        os.close(working_directory)
        for name in expected:
            print(f"{name}: expected {expected[name]}, got {actual[name]}")
        return 0 if actual == expected else 1


if __name__ == "__main__":
    sys.exit(main())
