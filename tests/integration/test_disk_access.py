"""Disks that are locked, late or blocking."""
import fcntl
import json
import os
import subprocess
import time

import pytest
from conftest import BINARY, COMMAND_TIMEOUT_S, wait_until


def get_status(cluster):
    return json.loads(cluster.run("status", "--json", check=False).stdout)


def start_server(cluster, index, **variables):
    environment = {**cluster.environment, **variables}
    return subprocess.Popen([BINARY, "daemon", "storage", "--index", str(index)], env=environment)


@pytest.mark.parametrize("disk_count", [1, 2])
@pytest.mark.parametrize("fault", ["locked", "late"])
def test_disk_joins_once_it_can_be_opened(start_cluster, fault, disk_count):
    cluster = start_cluster("--servers", 3, "--disks-per-server", disk_count, "--disk-size", "256MiB")
    cluster.control("kill", "--server", 0)
    directory = cluster.directory / "storage-0"
    with open(directory / "disk-0", "rb") as disk:
        fcntl.flock(disk, fcntl.LOCK_SH) if fault == "locked" else directory.rename(f"{directory}.late")
        with start_server(cluster, 0) as server:
            try:
                cause = "in use by another process" if fault == "locked" else "No such file"
                wait_until(lambda: any(cause in problem for problem in get_status(cluster)["problems"]), 20)
                assert get_status(cluster)["health"] != "healthy"
                disk.close() if fault == "locked" else os.rename(f"{directory}.late", directory)
                cluster.run("status", "--wait", 60)
                assert sum(disk["is_up"] for disk in get_status(cluster)["disks"]) == 3 * disk_count
            finally:
                server.terminate()


def test_blocked_flush_without_io_uring_takes_no_disk_down(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disks-per-server", 2, "--shards", 1, "--disk-size", "256MiB")
    cluster.control("kill", "--server", 0)
    data = os.urandom(8 << 20)
    (tmp_path / "file").write_bytes(data)
    marker = cluster.directory / "storage-0/disk-0.blocked"
    preload = BINARY.parents[1] / "lib/libblocking_disk_preload.so"
    with start_server(cluster, 0, LD_PRELOAD=str(preload)) as server:
        try:
            cluster.run("status", "--wait", 60)
            marker.touch()
            command = [BINARY, "put", tmp_path / "file", "/file"]
            with subprocess.Popen(command, env=cluster.environment) as put:
                try:
                    end_time = time.monotonic() + 4
                    while time.monotonic() < end_time:
                        assert all(disk["is_up"] for disk in get_status(cluster)["disks"])
                        time.sleep(0.2)
                finally:
                    marker.unlink()
                assert put.wait(COMMAND_TIMEOUT_S) == 0
            cluster.run("get", "/file", tmp_path / "copy")
            assert (tmp_path / "copy").read_bytes() == data
        finally:
            server.terminate()
