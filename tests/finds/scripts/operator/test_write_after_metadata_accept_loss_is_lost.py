"""A write that is acknowledged after `metadata accept-loss` has finished is lost, if the file was open
before.

The writer keeps a segment layout that the lost metadata changes had allocated. --control reopens the file
after the recovery. --mount writes through a mount instead of the library.
"""
import multiprocessing
import os
import shutil
import signal
import sys
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.script import MIB
from harness.waiting import wait_until

fairfs = import_fairfs()
SIZE = 8 * MIB


def run_writer(connection, config_path, mount_path):
    """Execute the commands from `connection` on one open file. A separate process keeps it out of child
    processes.
    """
    client = None if mount_path else fairfs.Client(config_path=config_path, timeout_s=30)
    file = None
    while command := connection.recv():
        try:
            if command[0] == "open":
                file = (
                    open(f"{mount_path}/file", "r+b", buffering=0)
                    if mount_path
                    else client.open("/file", "r+")
                )
            elif command[0] == "write":
                file.seek(0)
                assert file.write(command[1] * SIZE) == SIZE
                os.fsync(file.fileno()) if mount_path else file.sync()
            else:
                file.close()
            connection.send("success")
        except OSError as error:
            connection.send(str(error))


def call_writer(connection, *command):
    connection.send(command)
    assert connection.poll(60), f"the writer has not answered {command} in 60 s"
    return connection.recv()


def lose_two_metadata_hosts(cluster):
    """Destroy hosts 0 and 1, start host 2 with its old directories, and follow "Accept a loss"."""
    for index in (0, 1):
        for kind in ("metadata", "etcd"):
            cluster.stop(f"{kind}-{index}", signal.SIGKILL)
            shutil.rmtree(cluster.directory / f"{kind}-{index}")
    for index in range(len(cluster.servers)):
        cluster.restart(f"storage-{index}")
    cluster.start_all("etcd")
    cluster.start_all("metadata")
    wait_until(lambda: "accept-loss" in cluster.run("status", check=False).stdout)
    cluster.run("metadata", "accept-loss", timeout_s=180)
    cluster.wait_until_healthy()


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(4):
            cluster.add_server([256])
        cluster.bootstrap()
        local_path, mount_path = cluster.directory / "local", None
        local_path.write_bytes(b"a" * 1000)
        cluster.run("put", local_path, "/file")
        if "--mount" in sys.argv:
            mount_path = cluster.directory / "mount"
            mount_path.mkdir()
            cluster.run("mount", mount_path)
        connection, writer_connection = multiprocessing.Pipe()
        writer = multiprocessing.Process(
            target=run_writer, daemon=True, args=(writer_connection, str(cluster.config_path), mount_path)
        )
        writer.start()
        try:
            assert call_writer(connection, "open") == "success"
            time.sleep(6)  # Each metadata server flushes its directory.
            cluster.stop("metadata-2")
            cluster.stop("etcd-2", signal.SIGKILL)
            assert call_writer(connection, "write", b"b") == "success"
            lose_two_metadata_hosts(cluster)
            time.sleep(5)
            if "--control" in sys.argv:
                call_writer(connection, "close")
                assert call_writer(connection, "open") == "success"
            outcomes = [call_writer(connection, "write", b"c"), call_writer(connection, "close")]
        finally:
            writer.kill()
            if mount_path:
                cluster.run("umount", "--force", mount_path, check=False)
        cluster.run("get", "/file", local_path)
        data = local_path.read_bytes()
        print(f"expected: after the recovery, a write of {SIZE} bytes fails or is read back whole")
        print(
            f"got: write and sync: {outcomes[0]}; close: {outcomes[1]}; another client reads"
            f" {len(data)} bytes, of which {data.count(b'c')} are from that write"
        )
        return 1 if outcomes == ["success"] * 2 and data != b"c" * SIZE else 0


sys.exit(main())
