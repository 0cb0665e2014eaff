"""Restoring a metadata backup beside disks that have moved on."""
import json
import os
import shutil
import time

import pytest

from conftest import wait_until
from mount_support import mount_cluster
from test_maintenance import MIB, list_disks, put_random_file, read_stored_file


def restore_backup(cluster, backup_path):
    cluster.control("down")
    for path in [*cluster.directory.glob("etcd-[0-9]"), *cluster.directory.glob("metadata-[0-9]")]:
        shutil.rmtree(path)
    cluster.control("restart", "--etcd", "all")
    cluster.run("metadata", "restore", backup_path, "--index", 0)
    cluster.control("up")
    for disk in list_disks(cluster):
        assert cluster.run("disk", "accept-loss", disk["id"], check=False).stdout in (
            "",
            "0 waiting groups now continue with the copies that are online\n",
        )
    assert "metadata attach" in cluster.run("status").stdout
    cluster.run("metadata", "attach")
    cluster.run("status", "--wait", 60)
    cluster.run("fsck")


def test_writes_take_effect_after_a_second_restore_of_one_backup(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--metadata-servers", 1, "--etcd-members", 1)
    mount = tmp_path / "mount"
    with mount_cluster(cluster, mount):
        (mount / "old").write_text("before the backup")
    cluster.run("metadata", "backup", tmp_path / "backup")
    inodes = set()
    for restore_index in range(2):
        restore_backup(cluster, tmp_path / "backup")
        if restore_index == 0:
            cluster.control("restart", "--server", 0)  # The next write gets a higher epoch.
        with mount_cluster(cluster, mount):
            with (mount / "old").open("r+") as file:
                file.write(f"restore {restore_index}")
            assert (mount / "old").read_text().startswith(f"restore {restore_index}")
            with (mount / "new").open("x+") as file:
                assert file.read() == ""
                file.write("data")
            inodes.add((mount / "new").stat().st_ino)
        time.sleep(3)  # A restore assumes at most two epochs for each second since the last one.
    assert len(inodes) == 2


def test_files_that_changed_after_the_backup_can_be_rewritten(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, "--metadata-servers", 1, "--etcd-members", 1)
    mount, size = tmp_path / "mount", 16 << 20
    with mount_cluster(cluster, mount):
        (mount / "extended").write_text("before the backup")
        cluster.run("metadata", "backup", tmp_path / "backup")
        with (mount / "extended").open("r+b") as file:
            for _ in range(3):  # Creates replica groups that the backup lacks, with high versions.
                os.pwrite(file.fileno(), b"x" * size, 0)
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, mount), (mount / "extended").open("r+b") as file:
        os.pwrite(file.fileno(), b"y" * size, 0)
        assert file.read().count(b"y") == size


@pytest.mark.parametrize("server_count", [2, 4])
def test_file_that_grew_after_the_backup_has_one_size_and_empty_holes(start_cluster, tmp_path, server_count):
    cluster = start_cluster("--servers", server_count, "--metadata-servers", 1, "--etcd-members", 1)
    mount, data = tmp_path / "mount", os.urandom(16 * MIB)
    path = mount / "extended"
    with mount_cluster(cluster, mount):
        path.write_bytes(data[:100])
        cluster.run("metadata", "backup", tmp_path / "backup")
        with path.open("r+b") as file:
            file.write(data)
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, mount):
        size = path.stat().st_size
        assert size >= 100 and len(path.read_bytes()) == size
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), b"y", 8 * MIB)
            assert path.stat().st_size == 8 * MIB + 1
        assert path.read_bytes() == data[:size].ljust(8 * MIB, b"\0") + b"y"


def test_file_that_was_deleted_after_the_backup_can_be_deleted_again(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--metadata-servers", 1, "--etcd-members", 1)
    put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        assert (root / "stored").stat().st_size == MIB // 2
        (root / "stored").unlink()


@pytest.mark.parametrize("later_change", ["none", "drain", "failure"])
def test_restore_returns_to_the_backup(start_cluster, tmp_path, later_change):
    cluster = start_cluster("--servers", 4, "--disk-size", "512MiB")
    data = put_random_file(cluster, tmp_path, 30 * MIB)
    cluster.run("metadata", "backup", tmp_path / "backup")
    assert "already holds" in cluster.run("metadata", "restore", tmp_path / "backup", check=False).stderr
    cluster.run("put", tmp_path / "stored", "/later")
    for index in range(2):
        if later_change == "drain":
            cluster.run("disk", "drain", index)
        elif later_change == "failure":
            cluster.control("kill", "--server", index)
            wait_until(lambda: sum(disk["is_up"] for disk in list_disks(cluster)) == 3 - index)
            wait_until(lambda: "replica groups (" not in cluster.run("status").stdout)
    # The disks that failed keep the old contents.
    with mount_cluster(cluster, tmp_path / "mount") as root, open(root / "stored", "r+b") as file:
        data = os.urandom(20 * MIB) + data[20 * MIB :]
        file.write(data[: 20 * MIB])
    restore_backup(cluster, tmp_path / "backup")
    if later_change == "drain":
        wait_until(lambda: [disk["id"] for disk in list_disks(cluster)] == [2, 3])
    assert cluster.run("ls", "/").stdout.split() == ["stored"]
    for _ in range(5):
        assert read_stored_file(cluster, tmp_path) == data
    data = put_random_file(cluster, tmp_path, 5 * MIB)
    assert read_stored_file(cluster, tmp_path) == data
