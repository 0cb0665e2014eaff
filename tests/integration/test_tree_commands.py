"""What `put`, `get`, `rm -r` and `purge` do with symlinks, and with a tree that moves meanwhile."""
import os
import signal
import subprocess
import time

import pytest
from conftest import BINARY, wait_until
from mount_support import pause_processes


@pytest.mark.parametrize("command", [["rm", "-r"], ["purge", "--quiet", "--max-size", "1MiB"]], ids=str)
def test_removal_stops_when_the_top_directory_is_moved(cluster, mounts, tmp_path, command):
    for index in range(4000):
        (tmp_path / f"tree/{index % 20}/{index % 200}").mkdir(parents=True, exist_ok=True)
        (tmp_path / f"tree/{index % 20}/{index % 200}/{index}").touch()
    top = f"/{mounts[0].name}"
    cluster.run("put", "-r", tmp_path / "tree", top)

    def list_files(name):
        return sorted(cluster.run("find", f"{top}/{name}", "--type", "f").stdout.split())

    initial_free_count = os.statvfs(mounts[0]).f_ffree - os.statvfs(mounts[0]).f_files
    remover = subprocess.Popen([BINARY, *command, f"{top}/tree"], env=cluster.environment)
    remover.send_signal(signal.SIGSTOP)
    while os.statvfs(mounts[0]).f_ffree - os.statvfs(mounts[0]).f_files == initial_free_count:
        assert remover.poll() is None
        remover.send_signal(signal.SIGCONT)
        time.sleep(0.001)
        remover.send_signal(signal.SIGSTOP)
    with pause_processes(remover.pid):
        cluster.run("mv", f"{top}/tree", f"{top}/saved")
        expected = list_files("saved")
    remover.wait(timeout=120)
    assert list_files("saved") == expected


def test_get_replaces_a_symlink_inside_the_destination_directory(cluster, tmp_path):
    (tmp_path / "private").write_text("private")
    (tmp_path / "report").write_text("report")
    cluster.run("put", tmp_path / "report", "/report")
    (tmp_path / "home").mkdir()
    (tmp_path / "home/report").symlink_to(tmp_path / "private")
    cluster.run("get", "/report", tmp_path / "home")
    assert (tmp_path / "private").read_text() == "private"
    assert (tmp_path / "home/report").read_text() == "report"


def test_one_signal_ends_a_put_that_waits_for_its_input(cluster):
    cluster.run("mkdir", "/waiting")
    with subprocess.Popen(
        [BINARY, "put", "/dev/stdin", "/waiting/file"], env=cluster.environment, stdin=subprocess.PIPE
    ) as process:
        wait_until(lambda: cluster.run("ls", "/waiting").stdout)
        process.send_signal(signal.SIGTERM)
        assert process.wait(timeout=30) == 1
    assert cluster.run("ls", "/waiting").stdout == ""
