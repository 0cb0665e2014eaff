"""What `put`, `get`, `rm -r` and `purge` do with symlinks, and with a tree that moves meanwhile."""
import os
import signal
import subprocess
import sys
import time

import pytest
from conftest import BINARY, REPOSITORY, wait_until
from mount_support import mount_cluster, pause_processes

sys.path.insert(0, str(REPOSITORY / "tests/audit"))
from read_paths import find_mount_process  # noqa: E402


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


def test_exit_status_of_an_interrupted_put_tells_whether_it_replaced_the_file(cluster, mounts):
    path = f"/{mounts[0].name}/file"
    (mounts[0] / "file").write_text("old")
    with subprocess.Popen(
        [BINARY, "put", "/dev/stdin", path], env=cluster.environment, stdin=subprocess.PIPE
    ) as process:
        wait_until(lambda: ".part" in cluster.run("ls", f"/{mounts[0].name}").stdout)
        time.sleep(1.5)  # The leader grants no lease on an inode that has just changed.
        (mounts[0] / "file").stat()
        # The reply to the rename waits for the paused mount's lease.
        with pause_processes(find_mount_process(mounts[0].parent)):
            process.stdin.write(b"new")
            process.stdin.close()
            time.sleep(1)
            process.send_signal(signal.SIGTERM)
            exit_status = process.wait(timeout=60)
    assert (exit_status, cluster.run("get", path, "-").stdout) in [(0, "new"), (1, "old")]
    assert os.listdir(mounts[0]) == ["file"]


def test_put_that_is_interrupted_without_a_leader_waits_for_the_outcome(start_cluster):
    cluster = start_cluster("--servers", 2)
    command = [BINARY, "put", "/dev/stdin", "/file"]
    with mount_cluster(cluster, cluster.directory / "mount") as root:
        (root / "file").write_text("old")
        process = subprocess.Popen(
            command, env=cluster.environment, stdin=subprocess.PIPE, stderr=subprocess.PIPE
        )
        try:
            wait_until(lambda: ".part" in cluster.run("ls", "/").stdout)
            time.sleep(1.5)  # The leader grants no lease on an inode that has just changed.
            (root / "file").stat()
            # The reply to the rename waits for the paused mount's lease.
            with pause_processes(find_mount_process(root)):
                process.stdin.write(b"new")
                process.stdin.close()
                time.sleep(1)
                with pause_processes(*(cluster.get_pid(f"metadata-{index}") for index in range(3))):
                    process.send_signal(signal.SIGTERM)
                    assert b"waiting for a metadata leader" in process.stderr.readline()
            exit_status = process.wait(timeout=120)
        finally:
            process.kill()
    wait_until(lambda: cluster.run("ls", "/", check=False).returncode == 0, timeout_s=120)
    assert (exit_status, cluster.run("get", "/file", "-").stdout) in [(0, "new"), (1, "old")]
    assert cluster.run("ls", "/").stdout.split() == ["file"]


@pytest.mark.parametrize("options", [[], ["-r"]], ids=str)
def test_rm_keeps_a_file_that_is_named_with_a_trailing_slash(cluster, mounts, options):
    (mounts[0] / "file").write_text("data")
    result = cluster.run("rm", *options, f"/{mounts[0].name}/file/", check=False)
    assert result.returncode == 1 and "not a directory" in result.stderr
    assert (mounts[1] / "file").read_text() == "data"
