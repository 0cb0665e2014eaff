"""After a restore, a file whose deletion had reached one of its two copies reads as zeros, with no error.

Storage server 0 crashes, files are deleted, and the metadata is lost before the failover.
With --control, the deletion completes before the metadata is lost.
"""
import collections
import errno
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import create_cluster, import_fairfs, wait_until
from restore_support import restore_backup

fairfs = import_fairfs()
SIZE = 40000


def classify_file(client, path, expected):
    try:
        with client.open(path, "r") as file:
            data = file.read()
    except OSError as error:
        return errno.errorcode[error.errno]
    return {expected: "intact", bytes(SIZE): "ZEROS"}.get(data, "OTHER")


def count_outcomes(cluster, contents):
    """Read each file 5 times, on 8 threads."""
    with fairfs.Client(cluster.config_path) as client, ThreadPoolExecutor(8) as pool:
        return collections.Counter(
            pool.map(lambda path: classify_file(client, path, contents[path]), 5 * list(contents))
        )


with create_cluster() as cluster:
    for _ in range(4):
        cluster.add_server([96])
    cluster.bootstrap()
    contents = cluster.put_files("files", 40, SIZE)
    for index in range(4):  # The manual's rolling restart, after which the data is from an earlier epoch.
        cluster.restart("storage", index)
        time.sleep(1)
        cluster.wait_until_healthy()
    cluster.run("metadata", "backup", cluster.directory / "backup")
    with fairfs.Client(cluster.config_path) as client:
        client.stat("/files")
        cluster.processes["storage-0"].send_signal(
            signal.SIGSTOP
        )  # Its host stops, and resets no connection.
        client.remove_tree("/files")
    time.sleep(0.3)
    if "--control" in sys.argv:
        wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0)
    restore_backup(cluster, cluster.directory / "backup")
    cluster.wait_until_healthy()
    first_counts = count_outcomes(cluster, contents)
    print(f"after the restore: expected EIO or intact for each read, got {dict(first_counts)}")
    print("status:", cluster.get_status()["health"])
    print("fsck:", cluster.run("fsck", check=False).stdout.splitlines()[-1])
    cluster.restart("storage", 0)
    time.sleep(2)
    cluster.wait_until_healthy()
    second_counts = count_outcomes(cluster, contents)
    print(f"after a restart of server 0: expected EIO or intact for each read, got {dict(second_counts)}")
    print("fsck:", cluster.run("fsck", check=False).stdout.splitlines()[-1])
sys.exit(0 if set(first_counts + second_counts) <= {"EIO", "intact"} else 1)
