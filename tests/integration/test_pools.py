"""Flash in front of hard disks, on real processes."""
import json
import os
import re

import pytest

from conftest import run_fairfs, wait_until
from load_support import run_verified_load
from monitor_support import fetch_text, run_monitor

MIB = 1 << 20
SMALL_CLUSTER = ("--servers", 3, "--disk-size", "1GiB", "--metadata-servers", 1, "--etcd-members", 1)


def list_pools(cluster):
    return {pool["name"]: pool for pool in json.loads(cluster.run("pool", "list", "--json").stdout)}


def get_used_mib(cluster, name):
    pool = list_pools(cluster)[name]
    return (pool["capacity_bytes"] - pool["free_bytes"]) / MIB


def put_random_file(cluster, path, size):
    data = os.urandom(size)
    (cluster.directory / "source").write_bytes(data)
    cluster.run("put", cluster.directory / "source", path)
    return data


def test_full_flash_spills_and_a_lost_flash_server_loses_nothing(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER, "--flash-per-server", 1, "--flash-size", "128MiB")
    small = put_random_file(cluster, "/small", 16 * MIB)
    wait_until(lambda: get_used_mib(cluster, "flash") >= 32)
    assert get_used_mib(cluster, "capacity") < 8
    large = put_random_file(cluster, "/large", 256 * MIB)
    wait_until(lambda: get_used_mib(cluster, "capacity") > 128)
    status = cluster.run("status", "--wait", 60).stdout
    assert "healthy" in status and re.search(r"pool flash +3 of 3 disks up", status)
    assert re.search(r"pool .* flash\n", cluster.run("df").stdout)
    with run_monitor(cluster) as (url, _):
        wait_until(lambda: 'fairfs_pool_disks_up{pool="flash"} 3' in fetch_text(url + "metrics"))
    with run_verified_load(cluster, tmp_path):
        cluster.control("kill", "--server", 0)
        assert cluster.read_file("/large") == large
    cluster.control("restart", "--server", 0)
    cluster.run("status", "--wait", 120)
    assert cluster.read_file("/small") == small
    cluster.run("fsck")


def test_flash_is_added_to_a_cluster_and_policies_are_inherited(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    old = put_random_file(cluster, "/old", MIB)
    assert list(list_pools(cluster)) == ["capacity"]
    cluster.control("down")
    cluster.config_path.write_text(
        re.sub(
            r'  \{ path = "(storage-\d)/disk-0".*\n',
            r'\g<0>  { path = "\1/nvme", size = "256MiB", sparse = true, pool = "Flash" },\n',
            cluster.config_path.read_text(),
        )
    )
    cluster.control("up")
    assert (
        "write pool: auto (flash)\ncapacity pool: auto (capacity)\n"
        in cluster.run("layout", "get", "/").stdout
    )
    cluster.run("mkdir", "/archive")
    cluster.run("layout", "set", "/archive", "--write-pool", "CAPACITY")
    cluster.run("layout", "set", "/archive", "--stripe-count", 2)
    cluster.run("mkdir", "/archive/year")
    put_random_file(cluster, "/archive/year/file", 16 * MIB)
    wait_until(lambda: get_used_mib(cluster, "capacity") >= 32)
    assert get_used_mib(cluster, "flash") < 8
    put_random_file(cluster, "/new", 16 * MIB)
    wait_until(lambda: get_used_mib(cluster, "flash") >= 32)
    assert cluster.read_file("/old") == old

    refused = cluster.run(
        "layout", "set", "/archive", "--stripe-count", 1, "--capacity-pool", "tape", check=False
    )
    assert "no pool is called 'tape'; the pools are: capacity, flash" in refused.stderr
    assert (
        "stripe count: 2\nservers: all\nwrite pool: capacity\n"
        in cluster.run("layout", "get", "/archive").stdout
    )
    cluster.run("layout", "set", "/archive", "--write-pool", "auto")
    assert "write pool: auto (flash)" in cluster.run("layout", "get", "/archive").stdout
    assert re.search(r"flash +yes +3 +3 .* write\n", cluster.run("pool", "list").stdout)

    cluster.edit_config('"Flash"', '"fast disks"')
    assert "expected 1 to 32 letters" in cluster.run("pool", "list", check=False).stderr
    cluster.edit_config('"fast disks"', '"flash"')


@pytest.mark.parametrize(
    "arguments, expected",
    [
        (["--flash-size", "1GiB"], "--flash-size needs --flash-per-server"),
        (["--flash-per-server", 1, "--flash-size", "1MiB"], "--flash-size 1MiB: expected at least"),
        (["--flash-per-server", 256], "--flash-per-server 256: expected 0 to 255"),
    ],
)
def test_bad_flash_arguments_are_named(tmp_path, arguments, expected):
    assert expected in run_fairfs("cluster", "up", "--dir", tmp_path, *arguments, check=False).stderr
