"""Restoring a metadata backup beside disks that have moved on."""
import contextlib
import errno
import fcntl
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import find_free_port, wait_until
from mount_support import mount_cluster
from test_maintenance import MIB, edit_config, get_disk_path, list_disks, put_random_file, read_stored_file
from test_moves import fairfs

ONE_METADATA_HOST = ("--metadata-servers", 1, "--etcd-members", 1)


def erase_metadata(cluster):
    for path in [*cluster.directory.glob("etcd-[0-9]"), *cluster.directory.glob("metadata-[0-9]")]:
        shutil.rmtree(path)
    cluster.control("restart", "--etcd", "all")


def restore_backup(cluster, backup_path):
    cluster.control("down")
    erase_metadata(cluster)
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


def expect_read_error(client, path):
    with client.open(path, "r") as file, pytest.raises(OSError) as failure:
        file.read()
    assert failure.value.errno == errno.EIO


def test_disks_refuse_a_new_and_a_foreign_file_system(start_cluster, tmp_path):
    cluster, other = (start_cluster("--servers", 2, *ONE_METADATA_HOST) for _ in range(2))
    data = put_random_file(cluster, tmp_path, 4 * MIB)
    put_random_file(other, tmp_path, 4 * MIB)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.control("down")

    edit_config(other, lambda text: text.replace('"storage-0/disk-0"', f'"{get_disk_path(cluster, 0)}"'))
    other.control("restart", "--server", 0, "--no-wait")
    wait_until(lambda: "it belongs to file system" in other.run("status").stdout)
    assert len(list_disks(other)) == 2
    other.control("down")

    erase_metadata(cluster)
    cluster.control("restart", "--metadata", 0, "--server", 0, "--server", 1, "--no-wait")
    wait_until(lambda: cluster.run("status", check=False).stdout.count("belongs to a new one") == 2)
    assert list_disks(cluster) == []
    restore_backup(cluster, tmp_path / "backup")
    assert read_stored_file(cluster, tmp_path) == data


def test_restore_beside_running_storage_servers_with_open_files(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, *ONE_METADATA_HOST)
    data = put_random_file(cluster, tmp_path, 4 * MIB)
    with fairfs.Client(cluster.config_path) as client, client.open("/open", "w") as file:
        cluster.run("metadata", "backup", tmp_path / "backup")
        file.write_at(0, b"a" * 8 * MIB)  # Caches a layout that the backup lacks.
        cluster.control("restart", "--server", 0)
        cluster.control("kill", "--metadata", 0, "--etcd", 0)
        erase_metadata(cluster)
        cluster.run("metadata", "restore", tmp_path / "backup")
        cluster.control("restart", "--metadata", 0)
        cluster.run("metadata", "attach")
        cluster.run("status", "--wait", 60)
        file.write_at(0, b"b" * 8 * MIB)
    assert read_stored_file(cluster, tmp_path) == data
    with fairfs.Client(cluster.config_path) as client, client.open("/open", "r") as file:
        assert file.read().count(b"b") == 8 * MIB


def test_attach_waits_for_a_server_that_was_drained_at_the_backup(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, *ONE_METADATA_HOST)
    data = put_random_file(cluster, tmp_path, 4 * MIB)
    cluster.run("disk", "drain", "--server", 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.control("down")
    erase_metadata(cluster)
    cluster.run("metadata", "restore", tmp_path / "backup")
    cluster.control("restart", "--metadata", 0, "--server", 0, "--server", 1)
    assert "storage server 2 is offline" in cluster.run("metadata", "attach", check=False).stderr
    cluster.run("metadata", "attach", "--drained-server", 2)
    assert read_stored_file(cluster, tmp_path) == data


def test_data_deleted_or_truncated_after_the_backup_gives_eio_until_rewritten(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    paths, data = ("/deleted", "/truncated"), os.urandom(3 * MIB)
    with fairfs.Client(cluster.config_path) as client:
        for path in (*paths, "/sparse"):
            with client.open(path, "w") as file:
                file.write_at(0, data)
        with client.open("/sparse", "w") as file:
            file.write_at(3 * MIB, data)
        cluster.run("metadata", "backup", tmp_path / "backup")
        client.unlink("/deleted")
        client.open("/truncated", "w").close()
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        with client.open("/sparse", "r") as file:
            assert file.read() == bytes(3 * MIB) + data
        for path in paths:
            expect_read_error(client, path)
            with client.open(path, "w") as file:
                file.write_at(1000, data)
        cluster.control("restart", "--server", "all")
        for path in paths:
            with client.open(path, "r") as file:
                assert file.read() == bytes(1000) + data
    cluster.run("fsck")


def test_data_that_followed_a_move_after_the_backup_gives_eio(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 8, "--disk-size", "128MiB", *ONE_METADATA_HOST)
    data = os.urandom(50 * MIB)
    cluster.run("mkdir", "/narrow")
    cluster.run("layout", "set", "/narrow", "--servers", "0,1")
    with fairfs.Client(cluster.config_path) as client, client.open("/wide", "w") as file:
        file.write(data[: 2 * MIB])
        file.truncate(len(data))
        cluster.run("metadata", "backup", tmp_path / "backup")
        with client.open("/narrow/filler", "w") as filler, pytest.raises(OSError):
            for _ in range(128):
                filler.write(data[:MIB])
        file.write(data[2 * MIB :])
        client.unlink("/narrow/filler")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        expect_read_error(client, "/wide")
        with client.open("/wide", "r") as file:
            assert file.read_at(0, 2 * MIB) == data[: 2 * MIB]


def test_lost_data_still_gives_eio_after_a_truncation_behind_it(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        client.open("/stored", "w").close()
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        with client.open("/stored", "r+") as file:
            file.truncate(MIB // 4)
        expect_read_error(client, "/stored")
        with client.open("/stored", "r+") as file:
            file.truncate(4 * MIB)
            assert file.read_at(MIB // 4, MIB) == bytes(MIB)
            file.write_at(0, b"a" * (MIB // 4))
            assert file.read_at(0, MIB // 4) == b"a" * (MIB // 4)


def test_backup_that_ends_in_zeros_is_refused(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    cluster.run("metadata", "backup", tmp_path / "backup")
    magic, frames = (tmp_path / "backup").read_bytes().split(b"\n", 1)
    (tmp_path / "backup").write_bytes(magic + b"\n" + bytes(len(frames)))
    cluster.control("down")
    erase_metadata(cluster)
    assert "is damaged" in cluster.run("metadata", "restore", tmp_path / "backup", check=False).stderr


@pytest.mark.parametrize("has_groups", [False, True])
def test_original_metadata_serves_after_an_unattached_restore(start_cluster, tmp_path, has_groups):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    if has_groups:
        put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    data = put_random_file(cluster, tmp_path, 2 * MIB)
    cluster.control("down")
    names = ("etcd-0", "metadata-0")
    for name in names:
        (cluster.directory / name).rename(tmp_path / name)
    erase_metadata(cluster)
    cluster.run("metadata", "restore", tmp_path / "backup")
    cluster.control("up")
    time.sleep(2)  # A disk that recorded the restore at its registration would have done so by now.
    cluster.control("down")
    for name in names:
        shutil.rmtree(cluster.directory / name)
        (tmp_path / name).rename(cluster.directory / name)
    cluster.control("up")
    assert read_stored_file(cluster, tmp_path) == data


def test_rewritten_deleted_file_keeps_its_holes_through_a_second_restore(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    data = put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "first")
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    restore_backup(cluster, tmp_path / "first")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "w") as file:
        file.write_at(4096, data)
        file.write_at(3 * MIB, data)
    cluster.run("metadata", "backup", tmp_path / "second")
    time.sleep(3)  # A restore assumes at most two epochs for each second since the last one.
    restore_backup(cluster, tmp_path / "second")
    assert read_stored_file(cluster, tmp_path) == (bytes(4096) + data).ljust(3 * MIB, b"\0") + data
    time.sleep(3)
    restore_backup(cluster, tmp_path / "first")
    with fairfs.Client(cluster.config_path) as client:
        expect_read_error(client, "/stored")


def test_file_truncated_before_the_backup_moves_off_full_disks(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, "--disk-size", "128MiB", *ONE_METADATA_HOST)
    data = os.urandom(20 * MIB)
    cluster.run("mkdir", "/narrow")
    cluster.run("layout", "set", "/narrow", "--servers", "0,1")
    with fairfs.Client(cluster.config_path) as client, client.open("/narrow/file", "w") as file:
        file.write(data[: 2 * MIB])
        file.truncate(2 * MIB)
    cluster.run("layout", "set", "/narrow/file", "--servers", "0,1,2,3")
    cluster.run("metadata", "backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        with client.open("/narrow/filler", "w") as filler, pytest.raises(OSError):
            for _ in range(128):
                filler.write(data[:MIB])
        with client.open("/narrow/file", "r+") as file:
            file.write_at(2 * MIB, data[2 * MIB :])
            assert file.read_at(0, len(data)) == data


@pytest.mark.parametrize("method_name", ["sync", "close"])
def test_write_behind_data_that_a_restore_loses_is_not_confirmed(start_cluster, tmp_path, method_name):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    with fairfs.Client(cluster.config_path) as client, client.open(
        "/open", "w", write_behind_bytes=64 * MIB
    ) as file:
        cluster.run("metadata", "backup", tmp_path / "backup")
        file.write_at(0, b"a" * 4 * MIB)
        wait_until(lambda: client.stat("/open").size == 4 * MIB)
        cluster.control("kill", "--metadata", 0, "--etcd", 0)
        erase_metadata(cluster)
        cluster.run("metadata", "restore", tmp_path / "backup")
        cluster.control("restart", "--metadata", 0)
        cluster.run("metadata", "attach")
        with pytest.raises(OSError) as failure:
            getattr(file, method_name)()
        assert failure.value.errno == errno.EIO


def test_deleted_file_still_gives_eio_after_a_drain(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    restore_backup(cluster, tmp_path / "backup")
    for index in range(2):
        cluster.run("disk", "drain", "--server", index)
    with fairfs.Client(cluster.config_path) as client:
        expect_read_error(client, "/stored")


def test_deletion_that_reached_one_copy_leaves_equal_copies(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    contents = {f"/files/{index}": os.urandom(40000) for index in range(20)}
    cluster.run("mkdir", "/files")
    with fairfs.Client(cluster.config_path) as client:
        for path, data in contents.items():
            with client.open(path, "w") as file:
                file.write(data)

    def restart_storage_servers():
        for index in range(2):
            cluster.control("restart", "--server", index)
            time.sleep(1)
            cluster.run("status", "--wait", 60)

    restart_storage_servers()  # The data now precedes the complete epoch of each copy.
    cluster.run("metadata", "backup", tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        client.stat("/files")
        os.kill(cluster.get_pid("storage-0"), signal.SIGSTOP)
        try:
            client.remove_tree("/files")
            time.sleep(0.3)  # Server 1 executes the deletion, and the failover has not begun.
        finally:
            client.close()
            for name in ("metadata-0", "storage-0"):
                os.kill(cluster.get_pid(name), signal.SIGKILL)
    restore_backup(cluster, tmp_path / "backup")  # Its fsck compares the copies.
    restart_storage_servers()
    with fairfs.Client(cluster.config_path) as client:
        for path, data in contents.items():
            try:
                with client.open(path, "r") as file:
                    assert file.read() == data
            except OSError as error:
                assert error.errno == errno.EIO


def test_deleted_file_gives_eio_without_a_tombstone(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    put_random_file(cluster, tmp_path, 3 * MIB)
    with fairfs.Client(cluster.config_path) as client, client.open("/unwritten", "w") as file:
        file.truncate(3 * MIB)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    for index in range(2):  # Like an hour of uptime, this leaves the groups without the tombstone.
        cluster.run("disk", "drain", "--server", index)
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        expect_read_error(client, "/stored")
        with client.open("/unwritten", "r") as file:
            assert file.read() == bytes(3 * MIB)


def test_restored_files_get_their_size_and_lose_their_later_segments(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    data = os.urandom(8 * MIB)
    with fairfs.Client(cluster.config_path) as client:
        with client.open("/stored", "w") as file:
            file.write(data[:100])
        cluster.run("metadata", "backup", tmp_path / "backup")
        with client.open("/stored", "r+") as file:
            file.write(data)
    restore_backup(cluster, tmp_path / "backup")
    wait_until(lambda: cluster.run("purge", "/", "--dry-run", "--max-size", "1MiB").stdout == "/stored\n")
    wait_until(
        lambda: json.loads(cluster.run("fsck", "--json", check=False).stdout)["verified_bytes"] <= 2 * MIB
    )
    assert read_stored_file(cluster, tmp_path) == data[:MIB]


def test_server_that_was_drained_after_the_backup_stays_removed(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, *ONE_METADATA_HOST)
    data = put_random_file(cluster, tmp_path, 4 * MIB)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.run("disk", "drain", "--server", 2)
    cluster.control("down")
    erase_metadata(cluster)
    cluster.run("metadata", "restore", tmp_path / "backup")
    cluster.control("restart", "--metadata", 0, "--server", 0, "--server", 1)
    cluster.run("metadata", "attach", "--drained-server", 2)
    cluster.run("status", "--wait", 60)
    assert len(list_disks(cluster)) == 2
    assert read_stored_file(cluster, tmp_path) == data


def test_server_that_was_added_and_drained_after_the_backup_may_stay_off(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    data = put_random_file(cluster, tmp_path, 4 * MIB)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.control("down")
    # Its entry in the cluster file is all that remains of the server.
    host = cluster.load_config()["storage"][0]["host"]
    disks = '[{ path = "drained", size = "128MiB" }]'
    server = f'[[storage]]\nhost = "{host}"\nport = {find_free_port(host)}\ndisks = {disks}\n'
    edit_config(cluster, lambda text: f"{text}\n{server}")
    erase_metadata(cluster)
    cluster.run("metadata", "restore", tmp_path / "backup")
    cluster.control("restart", "--metadata", 0, "--server", 0, "--server", 1)
    cluster.run("metadata", "attach", "--drained-server", 2)
    cluster.run("status", "--wait", 30)
    cluster.control("restart", "--metadata", 0)
    cluster.run("status", "--wait", 30)
    assert len(list_disks(cluster)) == 2
    assert read_stored_file(cluster, tmp_path) == data
    data = put_random_file(cluster, tmp_path, 8 * MIB)
    assert read_stored_file(cluster, tmp_path) == data
    cluster.run("fsck")


def test_fsck_ignores_the_forgotten_segments_of_a_deleted_file(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    put_random_file(cluster, tmp_path, 1000)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.run("layout", "set", "/stored", "--servers", "1,2")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "r+") as file:
        file.write_at(MIB, os.urandom(4 * MIB))
    restore_backup(cluster, tmp_path / "backup")
    cluster.run("rm", "/stored")  # It reaches only servers 0 and 1.
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    cluster.run("fsck")


def test_session_expires_after_a_restore_without_most_servers_of_the_backup(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 5, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    for index in (2, 3, 4):
        cluster.run("disk", "drain", "--server", index)
    cluster.control("down")
    erase_metadata(cluster)
    cluster.run("metadata", "restore", tmp_path / "backup")
    cluster.control("restart", "--metadata", 0, "--server", 0, "--server", 1)
    cluster.run("metadata", "attach", *(f"--drained-server={index}" for index in (2, 3, 4)))
    cluster.run("status", "--wait", 60)

    def count_sessions():
        return json.loads(cluster.run("status", "--json").stdout)["session_count"]

    source = "import fairfs, os, sys; file = fairfs.Client(sys.argv[1]).open('/new', 'w'); os._exit(0)"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    subprocess.run([sys.executable, "-c", source, cluster.config_path], env=environment, check=True)
    assert count_sessions() != 0
    wait_until(lambda: count_sessions() == 0)


def test_lock_of_a_session_that_a_restore_loses_gives_eio(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        descriptor = os.open(root / "stored", os.O_RDWR)
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX)
            cluster.control("kill", "--metadata", 0, "--etcd", 0)
            erase_metadata(cluster)
            cluster.run("metadata", "restore", tmp_path / "backup")
            cluster.control("restart", "--metadata", 0)
            cluster.run("metadata", "attach")

            def is_error_reported():
                try:
                    os.pread(descriptor, 1, MIB // 2)
                except OSError as error:
                    return error.errno == errno.EIO
                return False

            wait_until(is_error_reported)
        finally:
            with contextlib.suppress(OSError):
                os.close(descriptor)


def test_backup_without_groups_awaits_the_attachment(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    cluster.run("metadata", "backup", tmp_path / "backup")
    put_random_file(cluster, tmp_path, 2 * MIB)
    restore_backup(cluster, tmp_path / "backup")
    data = put_random_file(cluster, tmp_path, 2 * MIB)
    assert read_stored_file(cluster, tmp_path) == data


def test_client_keeps_no_state_of_an_abandoned_restore(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    data = put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    with fairfs.Client(cluster.config_path, timeout_s=10) as client, client.open("/stored", "r") as reader:
        assert reader.read_at(0, 10) == data[:10]
        cluster.control("down")
        names = ("etcd-0", "metadata-0")
        for name in names:
            (cluster.directory / name).rename(tmp_path / name)
        erase_metadata(cluster)
        cluster.run("metadata", "restore", tmp_path / "backup")
        cluster.control("up")
        with pytest.raises(OSError):
            client.open("/new", "w")
        with pytest.raises(OSError):
            reader.read_at(0, 10)  # Asks the leader and the storage servers for their maps.
        cluster.control("down")
        for name in names:
            shutil.rmtree(cluster.directory / name)
            (tmp_path / name).rename(cluster.directory / name)
        cluster.control("up")
        with client.open("/stored", "r+") as file:
            file.write_at(len(data), data)
    assert read_stored_file(cluster, tmp_path) == 2 * data


def test_overwrite_after_the_backup_changes_the_modification_time(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        backup_time_ns = (root / "stored").stat().st_mtime_ns
        with (root / "stored").open("r+b") as file:
            file.write(b"later")
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        assert (root / "stored").read_bytes().startswith(b"later")
        assert (root / "stored").stat().st_mtime_ns > backup_time_ns


def test_deleted_file_gives_eio_after_a_write_between_two_restores(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    for index in range(2):  # Leaves the groups without the tombstone.
        cluster.run("disk", "drain", "--server", index)
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "r+") as file:
        file.write_at(0, b"later")
    time.sleep(3)  # A restore assumes at most two epochs for each second since the last one.
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        expect_read_error(client, "/stored")


@pytest.mark.parametrize("has_digests", [True, False])
def test_deleted_file_gives_eio_after_a_write_between_restores_of_two_backups(
    start_cluster, tmp_path, has_digests
):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, 1000)
    cluster.run("metadata", "backup", tmp_path / "older")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "r+") as file:
        file.write_at(0, os.urandom(8 * MIB))
    if has_digests:
        cluster.run("metadata", "backup", tmp_path / "newer")
    else:
        back_up_without_digests(cluster, tmp_path / "newer")
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    restore_backup(cluster, tmp_path / "older")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "w") as file:
        file.write(b"later")
    time.sleep(3)  # A restore assumes at most two epochs for each second since the last one.
    restore_backup(cluster, tmp_path / "newer")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "r") as file:
        with pytest.raises(OSError) as failure:
            file.read_at(MIB, 7 * MIB)
        assert failure.value.errno == errno.EIO


@pytest.mark.parametrize("has_digests", [True, False])
def test_partly_deleted_file_gives_eio_without_a_tombstone(start_cluster, tmp_path, has_digests):
    cluster = start_cluster("--servers", 6, "--disk-size", "128MiB", *ONE_METADATA_HOST)
    with fairfs.Client(cluster.config_path) as client:
        cluster.run("layout", "set", "/", "--servers", "0,1")
        with client.open("/stored", "w") as file:
            file.write(os.urandom(1000))
        cluster.run("layout", "set", "/stored", "--servers", "2,3")
        with client.open("/stored", "r+") as file:
            file.write_at(MIB, os.urandom(4 * MIB))
    if has_digests:
        cluster.run("metadata", "backup", tmp_path / "backup")
    else:
        back_up_without_digests(cluster, tmp_path / "backup")
    cluster.control("kill", "--server", 2, "--server", 3)
    for index in (2, 3):
        subprocess.run(["cp", get_disk_path(cluster, index), tmp_path / f"disk-{index}"], check=True)
    cluster.control("up")
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    cluster.control("kill", "--server", 2, "--server", 3)
    for index in (2, 3):  # As if the leader had failed before its deletion reached these disks.
        (tmp_path / f"disk-{index}").replace(get_disk_path(cluster, index))
    wait_until(lambda: sum(disk["is_up"] for disk in list_disks(cluster)) == 4)
    for index in range(2):  # Like an hour of uptime, this leaves the first segment without the tombstone.
        cluster.run("disk", "drain", "--server", index)
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        expect_read_error(client, "/stored")


@pytest.mark.parametrize("has_missed_restore", [False, True])
def test_absent_object_is_a_hole_only_with_a_witness(start_cluster, tmp_path, has_missed_restore):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    data = os.urandom(1000)
    with fairfs.Client(cluster.config_path) as client:
        for path, offset in (("/stored", MIB), ("/dense", 0)):
            with client.open(path, "w") as file:
                file.write_at(offset, data)
    back_up_without_digests(cluster, tmp_path / "backup")
    if has_missed_restore:
        restore_backup(cluster, tmp_path / "backup")
        time.sleep(3)  # A restore assumes at most two epochs for each second since the last one.
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        with client.open("/dense", "r") as dense, client.open("/stored", "r") as sparse:
            assert dense.read() == sparse.read_at(MIB, 1000) == data
            if has_missed_restore:
                expect_read_error(client, "/stored")
            else:
                assert sparse.read() == bytes(MIB) + data


def test_forced_attachment_waits_for_a_server_that_has_been_up(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    cluster.run("layout", "set", "/", "--servers", "2,3")
    data = put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.control("down")
    erase_metadata(cluster)
    cluster.run("metadata", "restore", tmp_path / "backup", "--index", 0)
    cluster.control("restart", "--metadata=0", "--server=0", "--server=1", "--server=2", "--no-wait")
    with ThreadPoolExecutor() as executor:
        attachment = executor.submit(cluster.run, "metadata", "attach", "--force")
        time.sleep(25)  # Server 2 is down when the command's 30 s end.
        cluster.control("kill", "--server=2")
        time.sleep(8)
        cluster.control("restart", "--server=2", "--no-wait")
        attachment.result()
    assert read_stored_file(cluster, tmp_path) == data


def test_deleted_file_gives_eio_if_the_backup_has_its_truncation(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    put_random_file(cluster, tmp_path, MIB // 2)
    with fairfs.Client(cluster.config_path, timeout_s=2) as client, client.open("/stored", "r+") as file:
        cluster.control("kill", "--server", 0, "--server", 1)
        with pytest.raises(OSError):
            file.truncate(MIB // 4)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.control("up")
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    for index in range(2):  # Leaves the groups without the tombstone.
        cluster.run("disk", "drain", "--server", index)
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        assert client.stat("/stored").size == MIB // 4
        expect_read_error(client, "/stored")


def test_tombstones_of_forgotten_segments_do_not_reach_a_second_restore(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, 1000)
    cluster.run("metadata", "backup", tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "r+") as file:
        file.write_at(0, os.urandom(12 * MIB))
    cluster.run("rm", "/stored")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "w") as file:
        file.write_at(12 * MIB, b"end")
    cluster.run("metadata", "backup", tmp_path / "backup")
    time.sleep(3)  # A restore assumes at most two epochs for each second since the last one.
    restore_backup(cluster, tmp_path / "backup")
    assert read_stored_file(cluster, tmp_path) == bytes(12 * MIB) + b"end"


def test_unchanged_file_keeps_its_modification_time_through_a_drain(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, 12 * MIB)
    with mount_cluster(cluster, tmp_path / "mount") as root:
        with (root / "stored").open("r+b") as file:
            os.pwrite(file.fileno(), b"overwrite", 5000)
            file.truncate(3 * MIB + 1)
        backup_time_ns = (root / "stored").stat().st_mtime_ns
    cluster.run("metadata", "backup", tmp_path / "backup")
    for index in range(2):
        cluster.run("disk", "drain", "--server", index)
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        assert len((root / "stored").read_bytes()) == 3 * MIB + 1
        assert (root / "stored").stat().st_mtime_ns == backup_time_ns


def test_files_with_a_size_but_no_data_read_as_zeros(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    with fairfs.Client(cluster.config_path) as client:
        with client.open("/truncated", "w") as file:
            file.write_at(200 * MIB, b"data")
            file.truncate(100 * MIB)
            file.truncate(3 * MIB)
        with client.open("/open", "w") as file, client.open("/deleted", "w") as deleted_file:
            file.truncate(3 * MIB)
            deleted_file.truncate(3 * MIB)
            deleted_file.write_at(0, b"unreported")
            cluster.run("metadata", "backup", tmp_path / "backup")
        client.unlink("/deleted")
    wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
    restore_backup(cluster, tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client:
        expect_read_error(client, "/deleted")
        for path in ("/open", "/truncated"):
            with client.open(path, "r") as file:
                assert file.read() == bytes(3 * MIB)


def back_up_without_digests(cluster, backup_path):
    cluster.control("kill", "--server", 0, "--server", 1)
    cluster.run("metadata", "backup", backup_path)
    cluster.control("up")


def test_digest_of_an_empty_file_does_not_reach_a_later_backup(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    with mount_cluster(cluster, tmp_path / "mount") as root:
        os.mknod(root / "stored")  # It has no segment, so it needs no audit.
    cluster.run("metadata", "backup", tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        with (root / "stored").open("ab") as file:
            file.write(b"data")
        os.utime(root / "stored", (1000, 1000))
    back_up_without_digests(cluster, tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        assert (root / "stored").read_bytes() == b"data"
        assert (root / "stored").stat().st_mtime == 1000


def test_forgotten_segments_do_not_change_the_modification_time(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, 1000)
    cluster.run("metadata", "backup", tmp_path / "backup")
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "r+") as file:
        file.write_at(0, os.urandom(8 * MIB))
    times_ns = []
    for _ in range(2):
        restore_backup(cluster, tmp_path / "backup")
        with fairfs.Client(cluster.config_path) as client, client.open("/stored", "r"):
            times_ns.append(client.stat("/stored").modification_time_ns)
        cluster.run("metadata", "backup", tmp_path / "backup")  # The later segments keep their data for 5 s.
        time.sleep(3)  # A restore assumes at most two epochs for each second since the last one.
    assert times_ns[0] == times_ns[1]


@pytest.mark.xfail(reason="OTHER11: a backup without digests cannot tell it from a written and deleted file")
def test_file_without_data_reads_as_zeros_after_a_backup_without_digests(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "w") as file:
        file.truncate(3 * MIB)
        back_up_without_digests(cluster, tmp_path / "backup")
    restore_backup(cluster, tmp_path / "backup")
    assert read_stored_file(cluster, tmp_path) == bytes(3 * MIB)


@pytest.mark.xfail(reason="OTHER11: a backup without digests cannot reveal an overwrite")
def test_overwrite_changes_the_modification_time_after_a_backup_without_digests(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, MIB // 2)
    back_up_without_digests(cluster, tmp_path / "backup")
    backup_time_ns = time.time_ns()
    with fairfs.Client(cluster.config_path) as client, client.open("/stored", "r+") as file:
        file.write_at(0, b"later")
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        assert (root / "stored").read_bytes().startswith(b"later")
        assert (root / "stored").stat().st_mtime_ns > backup_time_ns


def test_backup_is_not_replaced_by_a_new_or_unattached_file_system(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, *ONE_METADATA_HOST)
    cluster.run("metadata", "backup", tmp_path / "early")
    data = put_random_file(cluster, tmp_path, MIB // 2)
    cluster.run("metadata", "backup", tmp_path / "backup")
    cluster.control("down")
    erase_metadata(cluster)
    cluster.control("restart", "--metadata", 0, "--no-wait")
    wait_until(lambda: cluster.run("ls", "/", check=False).returncode == 0)
    assert "another file system" in cluster.run("metadata", "backup", tmp_path / "backup", check=False).stderr
    cluster.control("down")
    erase_metadata(cluster)
    cluster.run("metadata", "restore", tmp_path / "early")
    cluster.control("up")
    assert "metadata attach" in cluster.run("metadata", "backup", tmp_path / "backup", check=False).stderr
    restore_backup(cluster, tmp_path / "backup")
    assert read_stored_file(cluster, tmp_path) == data
    cluster.run("metadata", "backup", tmp_path / "backup")


def test_fsck_does_not_skip_a_server_that_restarts_during_the_scrub(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-model", *ONE_METADATA_HOST)
    put_random_file(cluster, tmp_path, 200 * MIB)
    with ThreadPoolExecutor() as executor:
        check = executor.submit(cluster.run, "fsck", "--json", check=False)
        time.sleep(0.3)  # The scrub takes over a second.
        cluster.control("kill", "--server", 0)
        wait_until(lambda: not all(disk["is_up"] for disk in list_disks(cluster)))
        cluster.control("restart", "--server", 0)
    result = check.result()
    assert " of inode " not in result.stdout
    # A check that starts after the kill reports the group instead.
    assert result.returncode != 0 or json.loads(result.stdout)["verified_bytes"] >= 400 * MIB
