"""Erasure codes on real processes: the choice of a code, repair, fsck, status and find --damaged."""
import errno
import json
import os

import pytest
from harness.disks import find_all_offsets, overwrite_range
from harness.files import compare_files, put_files
from harness.waiting import wait_until

MIB = 1 << 20


def start_encoded_cluster(start_cluster, server_count):
    cluster = start_cluster("--servers", server_count, "--disk-size", "256MiB")
    cluster.run("pool", "set", "capacity", "--code", "4+2")
    contents = put_files(cluster, "data", 3, 9 * MIB)
    for path in contents:
        cluster.run("migrate", path)
    wait_until(lambda: cluster.get_status()["stripes"]["total"] >= 6)
    return cluster, contents


def corrupt_copies(cluster, server_count, data):
    """Overwrite `data` wherever a disk has it."""
    for server in range(server_count):
        for offset in find_all_offsets(cluster.get_disk_path(server), data):
            overwrite_range(cluster.get_disk_path(server), offset, bytes(len(data)))


def test_code_must_fit_the_failure_domains_and_sets_the_usable_space(start_cluster):
    cluster = start_cluster("--servers", 6, "--disk-size", "256MiB")
    for arguments, message in [
        (("capacity", "--code", "8+2"), "needs 10 failure domains"),
        (("capacity", "--code", "8"), "DATA+PARITY"),
        (("capacity", "--code", "4+0"), "1 to 4 parity"),
        (("other", "--code", "4+2"), "capacity"),
    ]:
        result = cluster.run("pool", "set", *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert "4+2" in cluster.run("pool", "set", "Capacity", "--code", "4+2").stdout
    space = json.loads(cluster.run("df", "--json").stdout)
    raw_free_bytes = sum(disk["free_bytes"] for disk in space["disks"])
    assert abs(space["usage"]["free_bytes"] - raw_free_bytes * 2 / 3) < MIB


def test_two_wiped_servers_are_rebuilt_twice(start_cluster):
    cluster, contents = start_encoded_cluster(start_cluster, 7)
    for names in (["storage-0", "storage-1"], ["storage-2", "storage-3"]):
        for name in names:
            cluster.wipe(name)
        wait_until(lambda: cluster.get_status()["stripes"]["degraded"] > 0)
        assert cluster.run("find", "/", "--damaged").stdout == ""
        assert compare_files(cluster, contents) == []
        cluster.start_daemons(*names)
        for server in map(int, (name[-1] for name in names)):
            wait_until(lambda: cluster.get_status()["stripes"]["degraded"] == 0)
            cluster.try_run("disk", "accept-loss", "--server", server)
        assert cluster.wait_until_healthy()["stripes"]["repaired_bytes"] > 0
    assert json.loads(cluster.run("fsck", "--json").stdout)["chunk_count"] >= 27
    assert compare_files(cluster, contents) == []


def test_fsck_rebuilds_a_chunk_and_names_one_that_is_lost(start_cluster):
    cluster, contents = start_encoded_cluster(start_cluster, 7)
    corrupt_copies(cluster, 7, contents["/data/0"][2 * MIB : 2 * MIB + 64])
    report = json.loads(cluster.run("fsck", "--json").stdout)
    assert report["repaired_count"] == 1 and report["problems"] == []
    # The first MiB is three equal chunks.
    corrupt_copies(cluster, 7, contents["/data/1"][:64])
    result = cluster.run("fsck", check=False)
    assert result.returncode == 1 and "too few intact chunks" in result.stdout
    wait_until(lambda: cluster.get_status()["stripes"]["lost"] == 1)
    assert cluster.run("find", "/", "--damaged").stdout == "/data/1\n"
    cluster.run("rm", "/data/1")
    cluster.wait_until_healthy()
    cluster.run("fsck")


def test_find_names_encoded_and_replicated_files_whose_disks_are_down(start_cluster):
    cluster, contents = start_encoded_cluster(start_cluster, 7)
    cluster.run("put", "/dev/null", "/empty")
    replicated = put_files(cluster, "replicated", 1, 1000)
    assert cluster.run("find", "/", "--damaged").stdout == ""
    cluster.kill(*cluster.list_daemons("storage"))
    wait_until(lambda: not any(disk["is_up"] for disk in cluster.get_status()["disks"]))
    assert sorted(cluster.run("find", "/", "--damaged").stdout.split()) == sorted(contents | replicated)


def test_find_names_a_migrated_file_whose_overwrite_is_lost(start_cluster):
    cluster = start_cluster("--servers", 4, "--disk-size", "256MiB")
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    contents = put_files(cluster, "data", 2, 1000)
    cluster.run("migrate", "/")
    marker = os.urandom(64)
    with cluster.connect_client() as client, client.open("/data/1", "r+") as file:
        file.write_at(0, marker)
    servers = [server for server in range(4) if list(find_all_offsets(cluster.get_disk_path(server), marker))]
    names = [f"storage-{server}" for server in servers]
    cluster.kill(*names)
    for name in names:
        cluster.wipe(name)
    cluster.start_daemons(*names)

    def accept_loss():
        for server in servers:
            cluster.try_run("disk", "accept-loss", "--server", server)
        with cluster.connect_client(timeout_s=2) as client, client.open("/data/1") as file:
            with pytest.raises(OSError) as raised:
                file.read_at(100, 1)
        return raised.value.errno == errno.EIO

    wait_until(accept_loss)
    assert cluster.run("find", "/", "--damaged").stdout == "/data/1\n"
    assert compare_files(cluster, {"/data/0": contents["/data/0"]}) == []


def test_drain_moves_chunks_and_keeps_enough_failure_domains(start_cluster):
    cluster, contents = start_encoded_cluster(start_cluster, 7)
    cluster.run("disk", "drain", "--server", 6)
    result = cluster.run("disk", "drain", "--server", 5, check=False)
    assert result.returncode == 1 and "needs 6 failure domains" in result.stderr
    cluster.kill("storage-6", "storage-0", "storage-1")
    assert compare_files(cluster, contents) == []
