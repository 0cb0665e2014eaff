"""Restoring a metadata backup beside disks that have moved on."""
import os
import shutil
import time

from mount_support import mount_cluster


def restore_backup(cluster, backup_path):
    cluster.control("down")
    for path in [*cluster.directory.glob("etcd-[0-9]"), *cluster.directory.glob("metadata-[0-9]")]:
        shutil.rmtree(path)
    cluster.control("restart", "--etcd", "all")
    cluster.run("metadata", "restore", backup_path, "--index", 0)
    cluster.control("up")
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
