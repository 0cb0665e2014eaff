"""A mount whose mount point is mounted again, moved, covered or lazily unmounted."""
import os
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster, list_processes, wait_until
from mount_support import mount_cluster

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import READ_PATHS  # noqa: E402

MIB = 1 << 20


def test_second_mount_on_one_directory_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    with mount_cluster(cluster, tmp_path / "mount") as root:
        second = cluster.run("mount", f"{root}/.", check=False)
        if second.returncode == 0:
            cluster.run("umount", root)
        assert second.returncode == 1 and "already mounted" in second.stderr


def test_mount_all_skips_mounted_entry(cluster: Cluster, tmp_path: Path) -> None:
    root, fstab_path = tmp_path / "mount", tmp_path / "fstab"
    root.mkdir()
    fstab_path.write_text(f"{cluster.config_path} {root} fairfs defaults 0 0\n")
    environment = {**os.environ, "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    subprocess.run(
        [REPOSITORY / "packaging/mount.fairfs", cluster.config_path, root], env=environment, check=True
    )
    try:
        output = subprocess.check_output(
            ["mount", "--all", "--fake", "--verbose", "--fstab", fstab_path],
            env={**environment, "LC_ALL": "C"},
        )
        assert b"already mounted" in output
    finally:
        cluster.run("umount", root)


@pytest.mark.parametrize("change", ["move", "cover", "detach"])
def test_open_file_grows_after_change_of_mount_point(
    cluster: Cluster, mount_roots: list[Path], tmp_path: Path, change: str
) -> None:
    (tmp_path / "old").mkdir()
    root = tmp_path / "old/mount"
    root.mkdir()
    cluster.run("mount", root)
    started_root = root
    try:
        (root / change).write_bytes(b"a" * MIB)
        with open(root / change, "rb", 0) as reader:
            if change == "move":
                root = (tmp_path / "old").rename(tmp_path / "new") / "mount"
            elif change == "cover":
                subprocess.run(["mount", "-t", "tmpfs", "tmpfs", root], check=True)
            else:
                subprocess.run(["umount", "--lazy", root], check=True)
            with open(mount_roots[0] / change, "ab") as writer:
                writer.write(b"b" * MIB)
            assert len(READ_PATHS["sendfile"](reader.fileno(), 0, 3 * MIB)) == 2 * MIB
    finally:
        for _ in range(2):
            cluster.run("umount", root, check=False)
    wait_until(lambda: not list_processes(started_root))
