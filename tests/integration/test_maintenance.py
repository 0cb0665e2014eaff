"""Growing, shrinking and repairing a cluster under load."""
import errno
import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import BINARY, find_free_port, wait_until
from load_support import run_verified_load
from mount_support import mount_cluster, pause_processes

MIB = 1 << 20


def list_disks(cluster):
    return [
        disk for disk in json.loads(cluster.run("df", "--json").stdout)["disks"] if disk["mode"] != "removed"
    ]


def get_used_bytes(disk):
    return disk["capacity_bytes"] - disk["free_bytes"]


def get_disk_path(cluster, server):
    return cluster.directory / cluster.load_config()["storage"][server]["disks"][0]["path"]


def put_random_file(cluster, directory, size):
    data = os.urandom(size)
    (directory / "stored").write_bytes(data)
    cluster.run("put", directory / "stored", "/stored")
    return data


def read_stored_file(cluster, directory):
    cluster.run("get", "/stored", directory / "stored")
    return (directory / "stored").read_bytes()


def corrupt_disk(path, data):
    """Overwrite the first copy of `data` in the disk file. Return whether there was one."""
    with open(path, "r+b") as disk:
        offset = disk.read(256 * MIB).find(data)
        if offset >= 0:
            os.pwrite(disk.fileno(), bytes(len(data)), offset)
    return offset >= 0


def edit_config(cluster, edit):
    """Replace the cluster file atomically, because the commands of a background load read it."""
    new_path = cluster.config_path.with_suffix(".new")
    new_path.write_text(edit(cluster.config_path.read_text()))
    new_path.replace(cluster.config_path)


def add_server(cluster, disk_size):
    servers = cluster.load_config()["storage"]
    index, host = len(servers), servers[-1]["host"]
    (cluster.directory / f"storage-{index}").mkdir()
    entry = (
        f'[[storage]]\nhost = "{host}"\nport = {find_free_port(host)}\nrack = "rack-{index}"\n'
        f'disks = [{{ path = "storage-{index}/disk-0", size = "{disk_size}" }}]\n'
    )
    edit_config(cluster, lambda text: text + entry)
    cluster.control("restart", "--server", index)


@pytest.mark.parametrize("server_count", [2, 4])
def test_rebalance_spreads_a_single_file(start_cluster, tmp_path, server_count):
    cluster = start_cluster("--servers", server_count, "--disk-size", "256MiB")
    data = put_random_file(cluster, tmp_path, server_count * 40 * MIB)
    add_server(cluster, "256MiB")
    cluster.run("rebalance")
    wait_until(lambda: get_used_bytes(list_disks(cluster)[server_count]) > 40 * MIB)
    assert read_stored_file(cluster, tmp_path) == data


def test_add_server_and_rebalance(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, "--disk-size", "512MiB")
    data = put_random_file(cluster, tmp_path, 300 * MIB)
    with run_verified_load(cluster, tmp_path):
        add_server(cluster, "512MiB")
        assert "to disk 4" in cluster.run("rebalance", "--tolerance", 0.1).stdout
    wait_until(lambda: get_used_bytes(list_disks(cluster)[4]) > 50 * MIB)
    assert read_stored_file(cluster, tmp_path) == data
    cluster.run("fsck")


def test_rebalance_continues_after_change_of_epoch(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, "--disk-size", "256MiB")
    put_random_file(cluster, tmp_path, 20 * MIB)
    # The command reads the cluster map before the failover, and waits for the paused server.
    with pause_processes(cluster.get_pid("storage-0")):
        assert "No further move" in cluster.run("rebalance").stdout


def test_rebalance_waits_for_a_restarting_server(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, "--disk-size", "256MiB")
    put_random_file(cluster, tmp_path, 60 * MIB)
    add_server(cluster, "256MiB")
    cluster.control("kill", "--server", 3)
    wait_until(lambda: not list_disks(cluster)[3]["is_up"])
    with ThreadPoolExecutor() as pool:
        rebalance = pool.submit(cluster.run, "rebalance")
        time.sleep(2)
        cluster.control("restart", "--server", 3)
        assert "to disk 3" in rebalance.result().stdout


def test_drain_and_rebalance_wait_for_leader(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, "--disk-size", "256MiB")
    put_random_file(cluster, tmp_path, 60 * MIB)
    cluster.run("job", "set", "system.repair", "--limit", "1MiB")
    pids = [cluster.get_pid(f"metadata-{index}") for index in range(len(cluster.load_config()["metadata"]))]
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(cluster.run, "disk", "drain", "--server", 0)
        wait_until(lambda: any(disk["mode"] == "draining" for disk in list_disks(cluster)))
        rebalance = pool.submit(cluster.run, "rebalance")
        time.sleep(2)
        with pause_processes(*pids):
            time.sleep(9)
        cluster.run("job", "remove", "system.repair")
        assert "removed" in drain.result().stdout
        assert "No further move" in rebalance.result().stdout


def test_commands_wait_15_s_for_a_leader(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--metadata-servers", 1, "--etcd-members", 1)
    cluster.control("down")

    def measure_failure_time_s(command):
        start_time = time.monotonic()
        assert cluster.run(*command, check=False).returncode == 1
        return time.monotonic() - start_time

    commands = [("fsck",), ("df",), ("metadata", "backup", tmp_path / "backup")]
    with ThreadPoolExecutor() as pool:
        failure_times_s = list(pool.map(measure_failure_time_s, commands))
    assert min(failure_times_s) >= 15, failure_times_s


def test_backup_gives_up_on_a_paused_leader(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--metadata-servers", 1, "--etcd-members", 1)
    with pause_processes(cluster.get_pid("metadata-0")):
        command = [BINARY, "metadata", "backup", tmp_path / "backup"]
        assert subprocess.call(command, env=cluster.environment, timeout=60) == 1


def test_drain_and_remove_server(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, "--disks-per-server", 2, "--disk-size", "512MiB")
    data = put_random_file(cluster, tmp_path, 100 * MIB)
    with run_verified_load(cluster, tmp_path):
        cluster.run("disk", "drain", "--server", 0)
        cluster.control("kill", "--server", 0)
    assert json.loads(cluster.run("status", "--json").stdout)["health"] == "healthy"
    assert {disk["server"] for disk in list_disks(cluster)} == {1, 2}
    assert read_stored_file(cluster, tmp_path) == data
    assert "fewer than two failure domains" in cluster.run("disk", "drain", "--server", 1, check=False).stderr


def test_replace_every_disk_in_turn(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, "--disk-size", "512MiB")
    data = put_random_file(cluster, tmp_path, 50 * MIB)
    with run_verified_load(cluster, tmp_path):
        for server in range(3):
            cluster.control("kill", "--server", server)
            get_disk_path(cluster, server).unlink()
            cluster.control("restart", "--server", server)
            cluster.run("status", "--wait", 120)
    assert [disk["id"] for disk in list_disks(cluster)] == [3, 4, 5]
    assert read_stored_file(cluster, tmp_path) == data


def test_restart_servers_one_at_a_time(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 3, "--disk-size", "512MiB")
    with run_verified_load(cluster, tmp_path):
        for server in range(3):
            cluster.control("kill", "--server", server)
            cluster.control("restart", "--server", server)
            cluster.run("status", "--wait", 120)
    assert json.loads(cluster.run("fsck", "--json").stdout)["problems"] == []


def test_replace_metadata_servers_and_etcd_members(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "512MiB")
    with run_verified_load(cluster, tmp_path):
        for index in range(3):
            for kind in ("metadata", "etcd"):
                cluster.control("kill", f"--{kind}", index)
                shutil.rmtree(cluster.directory / f"{kind}-{index}")
                cluster.control("restart", f"--{kind}", index)
                cluster.run("status", "--wait", 120)


def test_fsck_repairs_one_damaged_copy_and_reports_two(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "256MiB")
    data = put_random_file(cluster, tmp_path, 4 * MIB)
    assert corrupt_disk(get_disk_path(cluster, 0), data[1000:1064])
    assert json.loads(cluster.run("fsck", "--json").stdout)["repaired_count"] == 1
    assert json.loads(cluster.run("fsck", "--json").stdout)["repaired_count"] == 0
    for server in range(2):
        assert corrupt_disk(get_disk_path(cluster, server), data[3 * MIB : 3 * MIB + 64])
    result = cluster.run("fsck", check=False)
    assert result.returncode == 1 and "damaged, and not repaired" in result.stdout
    assert "damaged" in cluster.run("get", "/stored", tmp_path / "stored", check=False).stderr


def test_block_that_a_repair_could_not_read_degrades_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    data = put_random_file(cluster, tmp_path, MIB)
    assert corrupt_disk(get_disk_path(cluster, 0), data[1000:1064])
    cluster.control("kill", "--server", 1)
    for size in (0, 64 * MIB):
        os.truncate(get_disk_path(cluster, 1), size)
    cluster.control("restart", "--server", 1)

    def is_repaired():
        status = json.loads(cluster.run("status", "--json").stdout)
        return len(status["disks"]) == 3 and status["groups"]["healthy"] == sum(status["groups"].values())

    wait_until(is_repaired)
    output = cluster.run("status").stdout
    assert ": degraded" in output and "that a repair could not read" in output
    assert "damaged, and not repaired" in cluster.run("fsck", check=False).stdout
    cluster.run("rm", "/stored")
    cluster.run("status", "--wait", 120)


def test_one_fsck_repairs_a_nearly_full_disk(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "128MiB")
    data = put_random_file(cluster, tmp_path, list_disks(cluster)[0]["capacity_bytes"] - 2 * MIB)
    with open(get_disk_path(cluster, 0), "r+b") as disk:
        contents = disk.read()
        for offset in range(0, len(data), MIB):
            os.pwrite(disk.fileno(), bytes(64), contents.index(data[offset : offset + 64]))
    assert json.loads(cluster.run("fsck", "--json").stdout)["repaired_count"] > 0
    assert json.loads(cluster.run("fsck", "--json").stdout)["repaired_count"] == 0


def test_fsck_reads_both_copies_of_many_small_files(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "256MiB")
    sizes = range(1, 300)
    for size in sizes:
        (tmp_path / str(size)).write_bytes(b"x" * size)
    cluster.run("put", "-r", tmp_path, "/tree")
    assert json.loads(cluster.run("fsck", "--json").stdout)["verified_bytes"] == 2 * sum(sizes)


def test_old_images_of_both_copies_are_served_only_after_accept_loss(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "64MiB")
    data = put_random_file(cluster, tmp_path, MIB)
    paths = [get_disk_path(cluster, server) for server in range(2)]
    images = [path.read_bytes() for path in paths]
    cluster.run("put", tmp_path / "stored", "/later")
    for server in range(2):
        cluster.control("kill", "--server", server)
    for server in range(2):
        cluster.control("restart", "--server", server)
    for server in range(2):
        cluster.control("kill", "--server", server)
        paths[server].write_bytes(images[server])
    for server in range(2):
        cluster.control("restart", "--server", server)
    assert "accept-loss" in cluster.run("status").stdout
    cluster.run("disk", "accept-loss", 0)
    cluster.run("status", "--wait", 120)
    assert read_stored_file(cluster, tmp_path) == data


def test_drain_is_refused_if_a_group_cannot_be_listed(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 4, "--disk-size", "512MiB")
    cluster.run("mkdir", "/pinned")
    cluster.run("layout", "set", "/pinned", "--servers", "0,1")
    (tmp_path / "stored").write_bytes(os.urandom(MIB))
    cluster.run("put", tmp_path / "stored", "/pinned/stored")
    for pid in [cluster.get_pid(f"storage-{server}") for server in (0, 1)]:
        os.kill(pid, signal.SIGKILL)
    result = cluster.run("disk", "drain", "--server", 0, check=False)
    assert "none of its full copies answers" in result.stderr
    assert {disk["mode"] for disk in list_disks(cluster)} == {"active"}


def test_add_disk_then_drain_and_delete_the_first(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "512MiB")
    data = put_random_file(cluster, tmp_path, 50 * MIB)
    old_id = next(disk["id"] for disk in list_disks(cluster) if disk["server"] == 0)
    old_entry = next(
        line for line in cluster.config_path.read_text().splitlines(True) if "storage-0/" in line
    )
    with run_verified_load(cluster, tmp_path):
        edit_config(
            cluster, lambda text: text.replace(old_entry, old_entry + old_entry.replace("disk-0", "new"))
        )
        cluster.control("restart", "--server", 0)
        cluster.run("status", "--wait", 120)
        cluster.run("disk", "drain", old_id)
        edit_config(cluster, lambda text: text.replace(old_entry, ""))
        cluster.control("restart", "--server", 0)
        cluster.run("status", "--wait", 120)
    assert [(disk["id"], disk["path"]) for disk in list_disks(cluster) if disk["server"] == 0] == [
        (2, str(cluster.directory / "storage-0/new"))
    ]
    assert read_stored_file(cluster, tmp_path) == data
    cluster.run("fsck")


def test_status_names_a_stopped_etcd_member(start_cluster):
    cluster = start_cluster("--servers", 2)
    cluster.control("kill", "--etcd", 1)
    wait_until(lambda: "etcd member 1 accepts no connection" in cluster.run("status", check=False).stdout)
    assert cluster.run("status", "--wait", 0.1, check=False).returncode == 1


def test_quotas_stop_put(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "512MiB")
    cluster.run("quota", "set", os.getuid(), "--bytes", "10MiB")
    put_random_file(cluster, tmp_path, 6 * MIB)
    # A file that is being written is checked once for each segment, so it may end beyond the limit.
    cluster.run("put", tmp_path / "stored", "/beyond")
    result = cluster.run("put", tmp_path / "stored", "/second", check=False)
    assert result.returncode == 1 and f"quota of {10 * MIB}" in result.stderr
    cluster.run("rm", "/stored", "/beyond")
    wait_until(lambda: cluster.run("put", tmp_path / "stored", "/second", check=False).returncode == 0)
    cluster.run("quota", "set", os.getuid(), "--bytes", 0, "--files", 1)
    assert "quota of 1" in cluster.run("put", tmp_path / "stored", "/third", check=False).stderr


def test_quotas_give_edquot_through_the_mount(start_cluster, tmp_path):
    cluster = start_cluster("--servers", 2, "--disk-size", "512MiB")
    cluster.run("quota", "set", os.getuid(), "--bytes", "10MiB", "--files", 5)
    with mount_cluster(cluster, tmp_path / "mount") as root:
        with pytest.raises(OSError) as byte_error, open(root / "large", "wb", buffering=0) as file:
            for _ in range(400):
                file.write(bytes(MIB))
        assert byte_error.value.errno == errno.EDQUOT
        assert (root / "large").stat().st_size >= 9 * MIB
        (root / "large").unlink()
        with pytest.raises(OSError) as file_error:
            for index in range(6):
                (root / str(index)).touch()
        assert file_error.value.errno == errno.EDQUOT
        cluster.run("quota", "set", os.getuid(), "--files", 0)
        (root / "another").write_bytes(bytes(MIB))


def test_maintenance_shows_in_the_status_and_takes_one_failure_domain(cluster):
    def is_listed():
        return any("server 1 is in maintenance" in warning for warning in cluster.get_status()["warnings"])

    for arguments in ([], ["--server", 99], ["--rack", "none"], ["--server", 1, "--for", "8d"]):
        assert cluster.try_run("maintenance", "start", *arguments)[0] == 1
    cluster.run("maintenance", "start", "--server", 1, "--for", "1h")
    assert is_listed()
    assert "end one maintenance first" in cluster.try_run("maintenance", "start", "--server", 2)[1]
    cluster.run("maintenance", "end")
    assert not is_listed()
