"""The restore of a backup that has no replica group needs no `attach`: one write makes the disks delete every
later file.

An old backup is restored by mistake, a file is written, and then the latest backup is restored. `attach` runs
only for the latest. With --control, the old backup has one file with data.
"""
import subprocess
import sys
import time

from cluster_support import create_cluster


def restore_backup(cluster, name):
    cluster.erase_metadata()
    cluster.run("metadata", "restore", cluster.directory / name)
    cluster.start_all("metadata")
    cluster.start_all("storage")


with create_cluster() as cluster:
    for _ in range(2):
        cluster.add_server([64])
    cluster.bootstrap()
    if "--control" in sys.argv:
        cluster.put_files("first", 1, 1000)
    cluster.run("metadata", "backup", cluster.directory / "old")
    contents = cluster.put_files("files", 8, 100_000)
    cluster.run("metadata", "backup", cluster.directory / "latest")
    restore_backup(cluster, "old")
    print(cluster.run("status", "--wait", 8, check=False).stdout.splitlines()[0])
    try:
        print(
            "put before attach: exit code"
            f" {cluster.run('put', __file__, '/new', check=False, timeout_s=10).returncode}"
        )
    except subprocess.TimeoutExpired:
        print("put before attach: it waits")
    time.sleep(70)
    restore_backup(cluster, "latest")
    cluster.run("metadata", "attach")
    cluster.wait_until_healthy()
    differences = cluster.compare_files(contents)
    print(f"expected the 8 files of the latest backup, got {len(differences)} failures: {differences[:2]}")
sys.exit(1 if differences else 0)
