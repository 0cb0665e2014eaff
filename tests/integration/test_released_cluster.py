"""Clusters that earlier releases wrote and then lost power in; see released_cluster.py."""
import fcntl
import json
import os
import subprocess

import pytest
from conftest import REPOSITORY, Cluster, wait_until
from mount_support import mount_cluster
from released_cluster import MIB, SERVER_COUNT, describe_tree
from test_quotas import get_usage
from test_restore import restore_backup

ARCHIVES = sorted(REPOSITORY.glob("tests/formats/released/cluster-*"))
# These releases had no flash pool, erasure code or trash.
REPLICA_ONLY_ARCHIVES = [path for path in ARCHIVES if path.name[8:15] in ("0e91892", "bf6b9cf", "c1e1159")]
TIERED_ARCHIVES = [path for path in ARCHIVES if path not in REPLICA_ONLY_ARCHIVES]


def make_parameters(paths):
    """The tests of one archive share a worker, because they would wait for each other's lock."""
    return [pytest.param(path, id=path.name, marks=pytest.mark.xdist_group(path.name)) for path in paths]


def use_archives(paths):
    return pytest.mark.parametrize("released_cluster", make_parameters(paths), indirect=True)


@pytest.fixture(params=make_parameters(ARCHIVES))
def released_cluster(request, tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    cluster.directory.mkdir()
    with open(request.param, "rb") as archive:
        fcntl.flock(archive, fcntl.LOCK_EX)  # etcd's data fixes the addresses, so only one copy can run.
        subprocess.run(["tar", "-xf", request.param, "-C", cluster.directory], check=True)
        cluster.run("key", "generate")
        try:
            cluster.control("up")
            yield cluster
        finally:
            cluster.destroy()


def check_contents(cluster, root):
    assert describe_tree(root / "tree") == json.loads((cluster.directory / "tree.json").read_text())
    jobs = cluster.run("job", "list").stdout
    assert {"ocean", "8", "lab"} <= set(next(line for line in jobs.splitlines() if "ocean" in line).split())
    assert "77" in next(line for line in cluster.run("quota", "list").stdout.splitlines() if "1234" in line)
    assert "128" in cluster.run("layout", "get", "/tree/narrow").stdout


def check_trash_restore(cluster, root):
    cluster.run("trash", "restore", "/tree/trash")
    assert describe_tree(root / "tree/trash") == json.loads((cluster.directory / "trash.json").read_text())


def test_released_cluster_opens_whole_and_completes_its_pending_work(released_cluster, tmp_path):
    cluster = released_cluster
    cluster.run("status", "--wait", 60)
    with mount_cluster(cluster, tmp_path / "mount") as root:
        check_contents(cluster, root)
        assert sorted(os.listdir(root)) == ["tree", "truncating"]
        assert (root / "truncating").read_bytes() == b"x" * 100
        wait_until(lambda: json.loads(cluster.run("status", "--json").stdout)["pending_deletion_count"] == 0)
        cluster.run("fsck")
        wait_until(lambda: "being counted" not in cluster.run("quota", "list").stderr)
        assert get_usage(cluster, 4321, "--groups") == get_usage(cluster, 1234) == ("2.9 KiB", 1)
        data = os.urandom(3 * MIB)
        with open(root / "truncating", "r+b") as file:
            file.write(data)
    cluster.control("restart", "--server", "all")
    cluster.run("status", "--wait", 60)
    with mount_cluster(cluster, tmp_path / "mount") as root:
        check_contents(cluster, root)
        assert (root / "truncating").read_bytes() == data
        subprocess.run(["rm", "-r", root / "tree"], check=True)
    quota = next(line for line in cluster.run("quota", "list").stdout.splitlines() if "1234" in line)
    assert "EiB" not in quota and "PiB" not in quota  # A refund of more than was charged would wrap around.
    wait_until(lambda: get_usage(cluster, 0) == get_usage(cluster, 0, "--groups") == ("3.0 MiB", 2))


def test_backup_of_a_released_cluster_is_restored(released_cluster, tmp_path):
    restore_backup(released_cluster, released_cluster.directory / "backup")
    with mount_cluster(released_cluster, tmp_path / "mount") as root:
        check_contents(released_cluster, root)


@use_archives(REPLICA_ONLY_ARCHIVES)
def test_released_cluster_migrates_whole_once_it_has_a_code(released_cluster, tmp_path):
    cluster = released_cluster
    cluster.run("status", "--wait", 60)
    assert "no erasure code" in cluster.run("migrate", "/tree", check=False).stderr
    cluster.run("pool", "set", "capacity", "--code", "2+1")
    cluster.run("migrate", "/")
    wait_until(lambda: cluster.get_status()["migration"]["unencoded_bytes"] == 0)
    with mount_cluster(cluster, tmp_path / "mount") as root:
        check_contents(cluster, root)
    cluster.run("fsck")


@use_archives(TIERED_ARCHIVES)
@pytest.mark.parametrize("uses_backup", [False, True], ids=["current", "backup"])
def test_trash_of_a_released_cluster_is_restored(released_cluster, tmp_path, uses_backup):
    cluster = released_cluster
    if uses_backup:
        restore_backup(cluster, cluster.directory / "backup")
    cluster.run("status", "--wait", 60)
    with mount_cluster(cluster, tmp_path / "mount") as root:
        check_trash_restore(cluster, root)
    cluster.run("fsck")


@use_archives(TIERED_ARCHIVES)
def test_chunks_and_flash_of_a_released_cluster_are_migrated_to_another_code(released_cluster, tmp_path):
    cluster = released_cluster
    cluster.run("status", "--wait", 60)
    wait_until(lambda: cluster.get_status()["stripes"]["total"] > 0)
    assert {pool["name"] for pool in json.loads(cluster.run("pool", "list", "--json").stdout)} >= {"flash"}
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    cluster.run("migrate", "/tree")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        check_contents(cluster, root)
    cluster.run("fsck")


@use_archives(TIERED_ARCHIVES)
@pytest.mark.parametrize("server_index", range(SERVER_COUNT))
def test_released_cluster_survives_the_loss_of_a_server(released_cluster, tmp_path, server_index):
    cluster = released_cluster
    cluster.run("status", "--wait", 60)
    cluster.wipe(f"storage-{server_index}")
    with mount_cluster(cluster, tmp_path / "mount") as root:
        check_contents(cluster, root)
        check_trash_restore(cluster, root)
    cluster.control("restart", "--server", server_index)
    cluster.run("status", "--wait", 180)
    cluster.run("fsck")
