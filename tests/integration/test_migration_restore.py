"""Restoring a metadata backup from before a migration."""
import json
import os
from concurrent.futures import ThreadPoolExecutor

from conftest import wait_until
from mount_support import mount_cluster
from test_maintenance import MIB
from test_moves import fairfs
from test_restore import ONE_METADATA_HOST, restore_backup


def test_backup_from_before_the_migration_gives_back_the_data_and_its_time(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    mount = tmp_path / "mount"
    contents = {"small": os.urandom(100), "large": os.urandom(24 * MIB + 1), "changed": os.urandom(8 * MIB)}
    with mount_cluster(cluster, mount):
        for name, data in contents.items():
            (mount / name).write_bytes(data)
    with mount_cluster(cluster, mount):
        times = {name: (mount / name).stat().st_mtime_ns for name in contents}
        cluster.run("metadata", "backup", tmp_path / "backup")
        cluster.run("pool", "set", "capacity", "--code", "2+1")  # The backup lacks this code's table.
        with (mount / "changed").open("r+b") as file:
            file.write(b"new")
    contents["changed"] = b"new" + contents["changed"][3:]
    cluster.run("migrate", "/")
    restore_backup(cluster, tmp_path / "backup")
    with mount_cluster(cluster, mount):
        for name, data in contents.items():
            assert (mount / name).read_bytes() == data
            assert ((mount / name).stat().st_mtime_ns == times[name]) == (name != "changed")
    cluster.run("fsck")


def test_migration_during_the_backup_keeps_the_modification_time(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, *ONE_METADATA_HOST)
    cluster.run("pool", "set", "capacity", "--code", "2+1")
    paths = [f"/file-{index}" for index in range(1000)]

    def count_attempts():
        return json.loads(cluster.run("status", "--json", check=False).stdout)["migration"]["attempt_count"]

    def list_modification_times():
        with fairfs.Client(cluster.config_path) as client:
            for path in paths:
                client.open(path).close()  # An open waits for the audit.
            return [client.stat(path).modification_time_ns for path in paths]

    with fairfs.Client(cluster.config_path) as client:
        for path in paths:
            with client.open(path, "w") as file:
                file.write_at(0, path.encode())
    expected_times = list_modification_times()
    with ThreadPoolExecutor() as executor:
        migration = executor.submit(cluster.run, "migrate", "/")
        wait_until(lambda: migration.done() or count_attempts() != 0)
        cluster.run("metadata", "backup", tmp_path / "backup")
        migration.result()
    restore_backup(cluster, tmp_path / "backup")
    assert list_modification_times() == expected_times
