"""Servers that restart while the other copy of their data is offline."""
import json
import os
from pathlib import Path
from typing import Any, Callable

from conftest import Cluster, wait_until
from test_maintenance import MIB, get_disk_path, put_random_file, read_stored_file


def get_status(cluster: Cluster) -> dict[str, Any]:
    return dict(json.loads(cluster.run("status", "--json").stdout))


def wait_for_problem(cluster: Cluster, text: str) -> None:
    wait_until(lambda: any(text in problem for problem in get_status(cluster)["problems"]))


def test_old_image_waits_for_the_late_server(start_cluster: Callable[..., Cluster], tmp_path: Path) -> None:
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    image = get_disk_path(cluster, 0).read_bytes()
    data = put_random_file(cluster, tmp_path, MIB)
    cluster.control("kill", "--server", "all")
    get_disk_path(cluster, 0).write_bytes(image)
    cluster.control("restart", "--etcd", "all")
    cluster.control("restart", "--metadata", "all")
    cluster.control("restart", "--server", 0)
    wait_for_problem(cluster, "wait for disk")
    assert get_status(cluster)["health"] == "unavailable"
    cluster.control("restart", "--server", 1)
    cluster.run("status", "--wait", 60)
    assert read_stored_file(cluster, tmp_path) == data


def test_accept_loss_continues_after_a_blank_disk(
    start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    data = put_random_file(cluster, tmp_path, MIB)
    cluster.control("kill", "--server", 1)
    wait_for_problem(cluster, "accept no writes")
    cluster.control("kill", "--server", 0)
    os.truncate(get_disk_path(cluster, 0), 0)
    os.truncate(get_disk_path(cluster, 0), 64 * MIB)
    for server in range(2):
        cluster.control("restart", "--server", server)
    wait_for_problem(cluster, "`fairfs disk accept-loss`")
    cluster.run("disk", "accept-loss")
    cluster.run("status", "--wait", 60)
    assert read_stored_file(cluster, tmp_path) == data
    cluster.run("fsck")
