"""The disks delete the files that a restored backup lacks before `metadata attach` has been run.

The operator restores an older backup by mistake, sees that with `ls`, never attaches, and restores the newest
backup instead. --control does not start the storage servers with the older backup.
"""
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files
from harness.script import MIB

FILE_COUNT = 16
INSPECTION_TIME_S = 35


def restore_backup(cluster, name):
    cluster.erase_metadata()
    cluster.run("metadata", "restore", cluster.directory / name)
    cluster.start_all("metadata")


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(2):
            cluster.add_server([1024])
        cluster.bootstrap()
        contents = put_files(cluster, "monday", 1, MIB)
        cluster.run("metadata", "backup", cluster.directory / "older-backup")
        contents |= put_files(cluster, "tuesday", FILE_COUNT, MIB)
        cluster.run("metadata", "backup", cluster.directory / "newest-backup")

        restore_backup(cluster, "older-backup")
        if "--control" not in sys.argv:
            cluster.start_all("storage")
        print("ls / with the older backup:", cluster.run("ls", "/").stdout.split())
        time.sleep(INSPECTION_TIME_S)

        restore_backup(cluster, "newest-backup")
        cluster.start_all("storage")
        cluster.run("metadata", "attach")
        cluster.wait_until_healthy()
        print(cluster.run("fsck", check=False).stdout, end="")
        differences = compare_files(cluster, contents)
        print(f"expected: all {len(contents)} files of the only backup that was attached")
        print(f"got: {len(differences)} files differ", *differences[:3], sep="\n  ")
        return 1 if differences else 0


sys.exit(main())
