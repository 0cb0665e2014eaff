"""If most servers of a backup have been drained since, no session expires after its restore.

A killed client keeps its lock while `status` is healthy. --control makes the backup after the drains.
"""
import fcntl
import signal
import sys
import time

from cluster_support import MIB, create_cluster
from restore_support import mount_cluster, restore_backup

LOCK_TIMEOUT_S = 60
DRAINED_SERVERS = (0, 1)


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
    holder = cluster.spawn("holder", "mount", holder_path, "--foreground")
    try:
        with mount_cluster(cluster) as mount_path, open(mount_path / "lock", "wb") as waiting_file:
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


def main():
    with create_cluster() as cluster:
        for _ in range(3):
            cluster.add_server([128])
        cluster.bootstrap()
        contents = cluster.put_files("files", 4, MIB)
        backup_path = cluster.directory / "backup"
        cluster.run("metadata", "backup", backup_path)
        for index in DRAINED_SERVERS:
            new_index = cluster.add_server([128])
            cluster.write_config()
            cluster.start("storage", new_index)
            time.sleep(2)
            cluster.run("disk", "drain", "--server", index)
            cluster.stop("storage", index)
            cluster.wait_until_healthy()
        if "--control" in sys.argv:
            cluster.run("metadata", "backup", backup_path)
        arguments = [f"--drained-server={index}" for index in DRAINED_SERVERS]
        restore_backup(cluster, backup_path, *arguments, stopped_servers=DRAINED_SERVERS)
        cluster.wait_until_healthy()
        print("differences:", cluster.compare_files(contents))
        wait_s = measure_lock_wait(cluster)
        health = cluster.get_status()["health"]
        print(f"expected: the lock of a killed mount ends after 20 s; got: wait_s={wait_s}, status {health}")
        return 1 if wait_s is None else 0


sys.exit(main())
