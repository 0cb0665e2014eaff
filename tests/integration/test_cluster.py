"""fairfs cluster and fairfs daemon."""
import json
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import BINARY, Cluster, list_processes, run_fairfs, wait_until

DAEMON_COUNT = 3 + 3 + 2


def put_random_file(cluster, name):
    data = os.urandom(3_000_000)
    (cluster.directory / "input").write_bytes(data)
    cluster.run("put", cluster.directory / "input", f"/{name}")
    return data


def get_file(cluster, name):
    cluster.run("get", f"/{name}", cluster.directory / "output")
    return (cluster.directory / "output").read_bytes()


def count_daemons(cluster):
    return len(list_processes(f"{cluster.directory}/"))


def read_log(cluster, daemon_name):
    return (cluster.directory / "logs" / f"{daemon_name}.log").read_text()


def test_data_survives_down_and_kill(start_cluster):
    cluster = start_cluster("--servers", 2)
    assert count_daemons(cluster) == DAEMON_COUNT
    first = put_random_file(cluster, "first")
    cluster.control("down")
    assert count_daemons(cluster) == 0

    cluster.control("up", "--servers", 2)
    second = put_random_file(cluster, "second")
    cluster.control("kill", "--server", "all")
    assert count_daemons(cluster) == 0

    cluster.control("restart", "--server", "all")
    assert (get_file(cluster, "first"), get_file(cluster, "second")) == (first, second)


def test_restart_of_both_copies_returns_after_the_merge(start_cluster):
    cluster = start_cluster("--servers", 2)
    put_random_file(cluster, "file")
    for _ in range(3):
        cluster.control("restart", "--server", 0, "--server", 1)
        assert json.loads(cluster.run("status", "--json").stdout)["groups"]["unavailable"] == 0


def test_restart_without_wait_returns_while_there_is_no_leader(start_cluster):
    cluster = start_cluster("--servers", 2, "--metadata-servers", 1, "--etcd-members", 1)
    os.kill(cluster.get_pid("metadata-0"), signal.SIGSTOP)
    cluster.control("restart", "--server", 0, "--no-wait")
    os.kill(cluster.get_pid("metadata-0"), signal.SIGCONT)
    cluster.run("status", "--wait", 60)


def test_metadata_servers_reconnect_after_an_outage_of_etcd(start_cluster):
    cluster = start_cluster("--servers", 2)
    data = put_random_file(cluster, "file")
    cluster.control("kill", "--etcd", "all")
    wait_until(lambda: cluster.run("status", check=False).returncode != 0)
    cluster.control("up")
    assert get_file(cluster, "file") == data


def test_each_daemon_restarts_alone(start_cluster):
    cluster = start_cluster("--servers", 2)
    data = put_random_file(cluster, "file")
    selections = [("--server", "storage", 2), ("--metadata", "metadata", 3), ("--etcd", "etcd", 3)]
    for option, kind, count in selections:
        for index in range(count):
            old_pid = cluster.get_pid(f"{kind}-{index}")
            cluster.control("restart", option, index)
            assert cluster.get_pid(f"{kind}-{index}") != old_pid
            assert count_daemons(cluster) == DAEMON_COUNT
    assert get_file(cluster, "file") == data
    assert all("has caught up from its own log" in read_log(cluster, f"etcd-{index}") for index in range(3))


@pytest.mark.parametrize("is_restored", [True, False], ids=["old", "empty"])
def test_etcd_member_without_its_log_waits_for_a_quorum(start_cluster, tmp_path, is_restored):
    cluster = start_cluster("--servers", 2)
    member_directory = cluster.directory / "etcd-0"
    cluster.control("down")
    shutil.copytree(member_directory, tmp_path / "backup")
    cluster.control("up")
    # Only members 0 and 2 learn of the file, and then member 0 forgets it.
    cluster.control("kill", "--etcd", 1)
    data = put_random_file(cluster, "file")
    cluster.control("kill", "--server", "all")
    shutil.rmtree(member_directory)
    if is_restored:
        shutil.copytree(tmp_path / "backup", member_directory)

    cluster.control("restart", "--etcd", 1)
    log_path = tmp_path / "member.log"
    with log_path.open("w") as log:
        member = subprocess.Popen(
            [BINARY, "daemon", "etcd", "--index", "0"], env=cluster.environment, stderr=log
        )
    try:
        wait_until(lambda: "etcd member 0 waits" in log_path.read_text())
        cluster.control("restart", "--etcd", 2)
        cluster.control("restart", "--metadata", "all", "--server", 0, "--server", 1)
        assert get_file(cluster, "file") == data
        cluster.run("status", "--wait", 120)
    finally:
        member.kill()
        member.wait()


def test_second_launch_of_running_etcd_member_is_refused(start_cluster):
    cluster = start_cluster("--servers", 2)
    assert "already running" in cluster.run("daemon", "etcd", "--index", 1, check=False).stderr
    assert count_daemons(cluster) == DAEMON_COUNT


def test_clusters_start_concurrently(start_cluster):
    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(lambda _: start_cluster("--servers", 2), range(2)))
    contents = [put_random_file(cluster, "file") for cluster in clusters]
    assert [get_file(cluster, "file") for cluster in clusters] == contents


def test_failed_start_leaves_nothing_running(start_cluster):
    cluster = start_cluster("--servers", 2)
    data = put_random_file(cluster, "file")
    cluster.control("down")
    server = cluster.load_config()["storage"][1]
    with socket.create_server((server["host"], server["port"])):
        result = cluster.control("up", check=False)
    assert result.returncode == 1 and "storage-1 has exited" in result.stderr
    assert count_daemons(cluster) == 0
    assert "--servers differs" in cluster.control("up", "--servers", 3, check=False).stderr
    cluster.control("up")
    assert get_file(cluster, "file") == data


def test_moved_cluster_starts(start_cluster, tmp_path):
    original = start_cluster("--servers", 2, "--disk-size", "256MiB")
    data = put_random_file(original, "file")
    original.control("down")
    subprocess.run(["cp", "-a", original.directory, tmp_path / "a copy"], check=True)
    copy = Cluster(tmp_path / "a copy")
    try:
        copy.control("up")
        assert get_file(copy, "file") == data
    finally:
        copy.destroy()


@pytest.mark.parametrize(
    "arguments, expected",
    [
        (["up", "--servers", 1], "--servers 1: expected 2 to"),
        (["up", "--servers", -1], "'-1' is not a non-negative integer"),
        (["up", "--disk-size", "12 apples"], "'12 apples' is not a size"),
        (["up", "--set", "polcy=fair"], "polcy"),
        (["down"], "no cluster has been started"),
        (["kill", "--server", 0], "cluster.toml"),
    ],
)
def test_bad_arguments_are_named(tmp_path, arguments, expected):
    result = run_fairfs("cluster", *arguments, "--dir", tmp_path, check=False)
    assert result.returncode != 0 and expected in result.stderr
    assert not list(tmp_path.iterdir())
