"""Scripted sequences of faults on real clusters. Each compares what a client reads with what it wrote."""
import contextlib
import errno
import itertools
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from audit_data import generate_bytes, summarize_bytes
from audit_faults import accept_disk_loss, wait_for_recovery
from audit_interfaces import INTERFACE_NAMES
from descriptor_model import DescriptorModel
from read_paths import READ_PATHS
from stream_model import StreamModel
from harness.build import import_fairfs
from harness.disks import restore_image, save_image
from harness.local_cluster import LocalCluster
from harness.waiting import wait_until

fairfs = import_fairfs()

MIB = 1 << 20
LATE_START_DELAY_S = 13  # Longer than etcd members wait for a late one.
INDEX_PAGE_PREFIX = struct.pack("QQ", 0, 1 << 60)  # The file range that a base page covers.


@pytest.fixture
def start_cluster(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster")

    def start(server_count, *options):
        cluster.control("up", "--servers", server_count, "--disk-size", "64MiB", *options)
        return cluster

    yield start
    cluster.destroy()


def connect_client(cluster):
    return fairfs.Client(cluster.directory / "cluster.toml", timeout_s=60)


def write_file(cluster, path, data):
    with connect_client(cluster) as client, client.open(path, "w") as file:
        file.write_at(0, data)


def read_file(cluster, path):
    with connect_client(cluster) as client, client.open(path) as file:
        return file.readall()


def list_up_servers(status):
    return sorted(disk["server"] for disk in status.get("disks", []) if disk["is_up"])


def is_replaced(cluster, server):
    status = cluster.get_status()
    if not status["has_leader"] or server in list_up_servers(status):
        return False
    return status["groups"]["degraded"] == status["groups"]["unavailable"] == 0


def is_readable(cluster, path):
    with contextlib.suppress(OSError):
        return read_file(cluster, path) is not None
    return False


def damage_matches(cluster, server, pattern):
    path = cluster.get_disk_path(server)
    contents = path.read_bytes()
    assert pattern in contents
    with path.open("r+b") as disk:
        offset = -1
        while (offset := contents.find(pattern, offset + 1)) >= 0:
            os.pwrite(disk.fileno(), bytes([pattern[-1] ^ 1]), offset + len(pattern) - 1)


def test_offline_copy_restores_a_lost_index_page_when_it_returns(start_cluster):
    cluster = start_cluster(3)
    data = generate_bytes(1, MIB)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    write_file(cluster, "/file", data)
    for _ in range(2):  # The first start writes the page, and the second does not load it.
        cluster.control("kill", "--server", "all")
        cluster.control("up")
        wait_for_recovery(cluster)
    damage_matches(cluster, 0, INDEX_PAGE_PREFIX)
    cluster.kill("storage-1")
    wait_until(lambda: is_replaced(cluster, 1))
    with pytest.raises(OSError):
        read_file(cluster, "/file")
    cluster.control("up")
    wait_for_recovery(cluster)
    wait_until(lambda: is_readable(cluster, "/file"))
    assert read_file(cluster, "/file") == data


def fill_servers(client):
    with client.open("/filler", "w") as filler, pytest.raises(OSError) as error:
        for offset in itertools.count(0, MIB):
            filler.write_at(offset, bytes(MIB))
    assert error.value.errno == errno.ENOSPC


@pytest.mark.parametrize("old_server", [0, 1])
def test_old_image_does_not_undo_the_seal_of_a_truncated_file(start_cluster, old_server):
    cluster = start_cluster(4)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    with connect_client(cluster) as client, client.open("/file", "w") as file:
        file.write_at(0, generate_bytes(1, 3 * MIB))
        file.truncate(2 * MIB)
    cluster.run("layout", "set", "/file", "--servers", "all")
    cluster.control("kill", "--server", "all")  # The truncation is now of an earlier epoch.
    cluster.control("up")
    wait_for_recovery(cluster)
    data = generate_bytes(2, 4 * MIB)
    with connect_client(cluster) as client, client.open("/file", "r+") as file:
        with connect_client(cluster) as idle_client, idle_client.open("/file", "r+") as idle_file:
            idle_file.read_at(MIB, 1)  # Caches the layout.
            fill_servers(client)
            time.sleep(1)  # For the leader to hear that the disks are full.
            image = cluster.get_disk_path(old_server).read_bytes()
            file.write_at(8 * MIB, data)  # Moves to servers 2 and 3.
            cluster.control("kill", "--server", "all")
            cluster.get_disk_path(old_server).write_bytes(image)
            cluster.control("up")
            client.unlink("/filler")
            wait_for_recovery(cluster)
            wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0)
            idle_file.write_at(11 * MIB, data[:4096])
    assert summarize_bytes(read_file(cluster, "/file")[11 * MIB :][:4096]) == summarize_bytes(data[:4096])
    cluster.run("fsck")


def create_files(cluster, prefix):
    """Return the inode of each new file, which contains its own path."""
    with connect_client(cluster) as client:
        inodes = {}
        for path in (f"/{prefix}-{number}" for number in range(20)):
            with client.open(path, "x") as file:
                file.write_at(0, path.encode())
                inodes[path] = file.stat().inode
        return inodes


def check_files(cluster, inodes):
    assert len(set(inodes.values())) == len(inodes)
    with connect_client(cluster) as client:
        assert {f"/{name}": entry.inode for name, entry in client.list_directory("/").items()} == inodes
        for path in inodes:
            with client.open(path) as file:
                assert file.readall() == path.encode()


def kill_host(cluster, index):
    for kind in ("metadata", "etcd"):
        cluster.kill(f"{kind}-{index}")


def test_rolled_back_and_stale_hosts_wait_for_the_late_host(start_cluster):
    """Each host has a metadata server and an etcd member. Only host 0 knows of the second set of files."""
    cluster = start_cluster(2)
    inodes = create_files(cluster, "first")
    kill_host(cluster, 2)
    for kind in ("metadata", "etcd"):
        save_image(cluster, f"{kind}-1", f"{kind}-image")
    inodes |= create_files(cluster, "second")
    cluster.control("kill", "--server", "all")
    for kind in ("metadata", "etcd"):
        restore_image(cluster, f"{kind}-1", f"{kind}-image")
        for index in (1, 2):
            cluster.control_daemon("restart", f"{kind}-{index}")
    time.sleep(LATE_START_DELAY_S)
    assert not cluster.get_status()["has_leader"]
    cluster.control("up")
    wait_for_recovery(cluster)
    check_files(cluster, inodes | create_files(cluster, "third"))


def test_member_from_before_its_replacement_does_not_vote(start_cluster):
    cluster = start_cluster(2)
    inodes = create_files(cluster, "first")
    for index in (1, 2):
        cluster.kill(f"etcd-{index}")
        (cluster.directory / f"etcd-{index}").rename(cluster.directory / f"image{index}")
        cluster.control("up")
        wait_for_recovery(cluster)
    inodes |= create_files(cluster, "second")
    cluster.control("kill", "--server", "all")
    restore_image(cluster, "etcd-1", "image1")
    cluster.control("up")
    wait_for_recovery(cluster)
    check_files(cluster, inodes | create_files(cluster, "third"))


def test_etcd_member_with_a_damaged_last_commit_waits_for_the_late_one(start_cluster):
    cluster = start_cluster(2)
    cluster.kill("etcd-2")
    inodes = create_files(cluster, "first")
    cluster.control("kill", "--server", "all")
    log_path = max((cluster.directory / "etcd-1/member/wal").glob("*.wal"))
    end = len(log_path.read_bytes().rstrip(b"\0"))
    with log_path.open("r+b") as log:
        os.pwrite(log.fileno(), bytes(8192), end - 8192)
    cluster.control("restart", "--metadata", "all")
    for index in (1, 2):
        cluster.control_daemon("restart", f"etcd-{index}")
    time.sleep(LATE_START_DELAY_S)
    cluster.control("up")
    wait_for_recovery(cluster)
    check_files(cluster, inodes | create_files(cluster, "second"))


@pytest.mark.parametrize("old_server", [0, 1])
def test_old_image_does_not_undo_a_deletion(start_cluster, old_server):
    cluster = start_cluster(2)
    write_file(cluster, "/file", generate_bytes(1, MIB))
    image = cluster.get_disk_path(old_server).read_bytes()
    cluster.run("rm", "/file")
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0)
    cluster.control("kill", "--server", "all")
    cluster.get_disk_path(old_server).write_bytes(image)
    cluster.control("up")
    wait_for_recovery(cluster)
    assert " 0 objects" in cluster.run("fsck").stdout


def test_accepted_loss_merges_the_returned_disk_and_the_replacement(start_cluster):
    """The returned disk has the older writes, and the replacement has the newer ones and a truncation."""
    cluster = start_cluster(4)
    cluster.run("layout", "set", "/", "--servers", "0,1")
    old_data, new_data = generate_bytes(1, 6 * MIB), generate_bytes(2, MIB)
    write_file(cluster, "/file", old_data)
    cluster.kill("storage-1")
    with connect_client(cluster) as client, client.open("/file", "r+") as file:
        file.write_at(MIB // 2, new_data)
        file.truncate(4 * MIB)
        file.write_at(5 * MIB, new_data)
    cluster.control("kill", "--server", "all")
    for daemon in [("etcd", "all"), ("metadata", "all"), ("storage", 1), ("storage", 2), ("storage", 3)]:
        cluster.control_daemon("restart", "%s-%s" % daemon)
    wait_until(lambda: list_up_servers(cluster.get_status()) == [1, 2, 3])
    accept_disk_loss(cluster)
    expected = old_data[: MIB // 2] + new_data + old_data[3 * MIB // 2 : 4 * MIB] + bytes(MIB) + new_data
    assert summarize_bytes(read_file(cluster, "/file")) == summarize_bytes(expected)
    cluster.control("up")
    wait_for_recovery(cluster)
    assert summarize_bytes(read_file(cluster, "/file")) == summarize_bytes(expected)
    cluster.run("fsck")


@pytest.fixture
def mounted_cluster(start_cluster):
    """A cluster and the roots of its two mounts."""
    cluster = start_cluster(2)
    roots = [cluster.directory / name for name in INTERFACE_NAMES[1:]]
    with contextlib.ExitStack() as cleanup:
        for root in roots:
            root.mkdir()
            cluster.run("mount", root)
            cleanup.callback(cluster.run, "umount", "--force", root)
        yield cluster, roots


def test_descriptors_and_mappings_of_two_mounts_match_a_model(mounted_cluster):
    _, roots = mounted_cluster
    for seed in range(3):
        with contextlib.closing(DescriptorModel([root / f"file-{seed}" for root in roots], seed)) as model:
            for _ in range(300):
                model.run_step()


def test_page_read_during_a_metadata_outage_ends_at_the_end_of_the_file(mounted_cluster):
    cluster, roots = mounted_cluster
    data = generate_bytes(1, 5000)
    (roots[0] / "file").write_bytes(data)
    with (roots[1] / "file").open("rb", 0) as file, ThreadPoolExecutor() as executor:
        assert READ_PATHS["sendfile"](file.fileno(), 0, 1) == data[:1]
        cluster.control("kill", "--metadata", "all")
        time.sleep(3)  # Longer than the lease.
        reads = {
            offset: executor.submit(READ_PATHS["splice"], file.fileno(), offset, 400)
            for offset in (4900, MIB)
        }
        time.sleep(6)  # Longer than the mount waits for a leader.
        cluster.control("up")
        for offset, read in reads.items():
            assert read.result() == data[offset:]


def test_seek_to_the_end_of_a_growing_file_returns_a_real_size(mounted_cluster):
    cluster, roots = mounted_cluster
    acknowledged_size = 0

    def seek_repeatedly():
        with (roots[1] / "file").open("r+b", 0) as reader:
            while acknowledged_size < 300:
                assert acknowledged_size <= reader.seek(0, os.SEEK_END) <= acknowledged_size + 1

    with connect_client(cluster) as client, client.open(
        "/file", "w"
    ) as file, ThreadPoolExecutor() as executor:
        seekers = [executor.submit(seek_repeatedly) for _ in range(3)]
        while acknowledged_size < 300:
            file.write_at(acknowledged_size, b"x")
            acknowledged_size += 1
            time.sleep(0.002)
        for seeker in seekers:
            seeker.result()


def test_sequential_and_strided_readers_see_each_acknowledged_change(mounted_cluster):
    _, roots = mounted_cluster
    model = StreamModel([root / "file" for root in roots], 3 * MIB, seed=1)
    model.run_clients(lambda: bool(model.violations) or model.call_counts["write"] >= 100)
    assert not model.violations


def read_sequentially(file):
    file.seek(0)
    return sum(len(data) for data in iter(lambda: file.read(MIB // 4), b""))


def test_read_ahead_reaches_the_end_of_a_partly_failed_write(mounted_cluster):
    _, roots = mounted_cluster
    path = roots[0] / "file"
    path.write_bytes(bytes(4 * MIB))
    path.stat()
    with path.open("rb", 0) as reader:
        assert READ_PATHS["sendfile"](reader.fileno(), 0, 1) == b"\0"  # Acquires the contents lease.
        with path.open("r+b", 0) as writer, pytest.raises(OSError) as error:
            writer.seek(0, os.SEEK_END)
            while True:
                writer.write(b"x" * 30 * MIB)
        assert error.value.errno == errno.ENOSPC
        time.sleep(0.5)  # The kernel releases the writer's handle asynchronously.
        read_size = read_sequentially(reader)
        assert read_size == (roots[1] / "file").stat().st_size
