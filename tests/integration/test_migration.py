"""`fairfs migrate` and automatic migration on real processes."""
import os

import pytest
from conftest import wait_until
from harness.files import compare_files, put_files

MIB = 1 << 20


def get_unencoded_bytes(cluster):
    return cluster.get_status()["migration"]["unencoded_bytes"]


def start_coded_cluster(start_cluster, *arguments):
    cluster = start_cluster("--servers", 5, "--metadata-servers", 1, "--etcd-members", 1, *arguments)
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    return cluster


def test_migrated_tree_survives_two_servers(start_cluster):
    cluster = start_coded_cluster(start_cluster, "--flash-per-server", 1)
    contents = put_files(cluster, "small", 20, 1000) | put_files(cluster, "large", 2, 70 * MIB + 1)
    listing = cluster.run("find", "-l", "/").stdout.splitlines()

    assert "in 22 files" in cluster.run("migrate", "/").stderr
    wait_until(lambda: get_unencoded_bytes(cluster) == 0)
    assert "Encoded 0" in cluster.run("migrate", "/large/0").stderr
    assert sorted(cluster.run("find", "-l", "/").stdout.splitlines()) == sorted(listing)

    overwrite = os.urandom(5000)
    with cluster.connect_client() as client, client.open("/large/1", "r+") as file:
        file.write_at(3 * MIB, overwrite)
    old = contents["/large/1"]
    contents["/large/1"] = old[: 3 * MIB] + overwrite + old[3 * MIB + len(overwrite) :]
    cluster.run("migrate", "/large")

    cluster.kill("storage-0", "storage-1")
    assert compare_files(cluster, contents) == []


def test_closed_file_migrates_by_itself(start_cluster):
    cluster = start_coded_cluster(start_cluster)
    contents = put_files(cluster, "cold", 3, 3 * MIB)
    wait_until(lambda: get_unencoded_bytes(cluster) == 9 * MIB)
    cluster.edit_config("[scheduler]", "[migration]\ncold_age_s = 1\n\n[scheduler]")
    cluster.control("restart", "--server", "all")
    cluster.wait_until_healthy()
    wait_until(lambda: get_unencoded_bytes(cluster) == 0)
    assert compare_files(cluster, contents) == []


@pytest.mark.parametrize("path, message", [("/missing", "/missing"), ("/pinned/0", "names its servers")])
def test_refusal_names_the_cause(cluster, path, message):
    if path != "/missing":
        cluster.run("mkdir", "/pinned")
        cluster.run("layout", "set", "/pinned", "--servers", "0,1")
        put_files(cluster, "pinned", 1, 1000)
    result = cluster.run("migrate", path, check=False)
    assert result.returncode == 1 and message in result.stderr


def test_migration_on_a_new_cluster_waits_for_the_default_code(start_cluster):
    cluster = start_cluster("--servers", 4, "--metadata-servers", 1, "--etcd-members", 1)
    contents = put_files(cluster, "data", 1, 1000)
    assert "in 1 files" in cluster.run("migrate", "/data").stderr
    assert compare_files(cluster, contents) == []
