"""If `metadata restore` fails and the servers are started, an empty file system adopts the disks and erases
their data.

The first restore is given an incomplete copy of the backup. One file is then written, and the restore is
repeated with the good backup. --control repeats the restore without that write.
"""
import sys
import time

from cluster_support import MIB, create_cluster


def main():
    with create_cluster() as cluster:
        for _ in range(4):
            cluster.add_server([512])
        cluster.bootstrap()
        contents = cluster.put_files("data", 24, 4 * MIB)
        for _ in range(2):  # Otherwise both file systems would choose the same disks for each group id.
            index = cluster.add_server([512])
            cluster.write_config()
            cluster.start("storage", index)
        cluster.wait_until_healthy()
        backup_path, incomplete_path = cluster.directory / "backup", cluster.directory / "incomplete"
        cluster.run("metadata", "backup", backup_path)
        incomplete_path.write_bytes(backup_path.read_bytes()[:-100])

        cluster.erase_metadata()
        print("first restore:", cluster.run("metadata", "restore", incomplete_path, check=False).stderr)
        cluster.start_all("metadata")
        cluster.start_all("storage")
        print(cluster.run("status", "--wait", 30).stdout + cluster.run("df").stdout)
        if "--control" not in sys.argv:
            cluster.put_files("probe", 1, 16 * MIB)
        time.sleep(5)
        print(cluster.run("df").stdout)

        cluster.erase_metadata()
        cluster.run("metadata", "restore", backup_path)
        cluster.start_all("metadata")
        cluster.start_all("storage")
        cluster.run("metadata", "attach")
        print("after the second restore:\n" + cluster.run("status", "--wait", 30, check=False).stdout)
        print("fsck:", cluster.run("fsck", check=False).stdout)
        differences = cluster.compare_files(contents)
        print(f"expected: all {len(contents)} files of the backup read as they were written")
        print(f"got: {len(differences)} files differ", *differences[:4], sep="\n  ")
        return 1 if differences else 0


sys.exit(main())
