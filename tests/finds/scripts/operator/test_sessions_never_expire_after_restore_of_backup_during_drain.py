"""N4, C9: no session expires after the restore of a backup that was made while most servers were draining.

A killed mount keeps its lock while `status` is healthy. --control makes the backup before the drains.
"""
import fcntl
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files
from harness.script import MIB
from harness.waiting import wait_until
from restore_support import restore_backup

LOCK_TIMEOUT_S = 50
DRAINED_SERVERS = (0, 1, 2)


def try_lock(file):
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def measure_lock_wait(cluster):
    """Return the seconds until the lock of a killed mount is free, or None after LOCK_TIMEOUT_S."""
    holder_path = cluster.directory / "holder"
    holder_path.mkdir()
    holder = cluster.start_command("holder", "mount", holder_path, "--foreground")
    try:
        with cluster.use_mount() as mount_path, open(mount_path / "lock", "wb") as waiting_file:
            time.sleep(2)
            held_file = open(holder_path / "lock", "rb")
            assert try_lock(held_file) and not try_lock(waiting_file)
            holder.send_signal(signal.SIGKILL)
            start_time = time.monotonic()
            while time.monotonic() - start_time < LOCK_TIMEOUT_S:
                if try_lock(waiting_file):
                    return round(time.monotonic() - start_time)
                time.sleep(1)
            return None
    finally:
        cluster.run("umount", "--force", holder_path, check=False)


def list_disk_modes(cluster):
    return [disk["mode"] for disk in cluster.get_status()["disks"]]


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(5):
            cluster.add_server([256])
        cluster.bootstrap()
        contents = put_files(cluster, "files", 8, 8 * MIB)
        backup_path = cluster.directory / "backup"
        cluster.run("metadata", "backup", backup_path)
        cluster.run("job", "set", "system.repair", "--limit", "1MiB/s")  # A real drain takes hours.
        drains = [
            cluster.start_command(f"drain-{i}", "disk", "drain", "--server", i) for i in DRAINED_SERVERS
        ]
        wait_until(lambda: list_disk_modes(cluster).count("draining") == len(DRAINED_SERVERS))
        if "--control" not in sys.argv:
            cluster.run("metadata", "backup", backup_path)
        print("disks:", list_disk_modes(cluster))
        cluster.run("job", "remove", "system.repair")
        assert all(drain.wait(60) == 0 for drain in drains)
        for index in DRAINED_SERVERS:
            cluster.stop(f"storage-{index}")
        cluster.wait_until_healthy()
        arguments = [f"--drained-server={index}" for index in DRAINED_SERVERS]
        restore_backup(cluster, backup_path, *arguments, stopped_servers=DRAINED_SERVERS)
        cluster.run("job", "remove", "system.repair", check=False)
        cluster.wait_until_healthy()
        print("differences:", compare_files(cluster, contents))
        wait_s = measure_lock_wait(cluster)
        health = cluster.get_status()["health"]
        for index in range(len(cluster.metadata_hosts)):
            for line in cluster.read_log(f"metadata-{index}").splitlines():
                if "no session expires" in line:
                    print(line)
        print(f"expected: the lock of a killed mount ends after 20 s; got: wait_s={wait_s}, status {health}")
        return 1 if wait_s is None else 0


sys.exit(main())
