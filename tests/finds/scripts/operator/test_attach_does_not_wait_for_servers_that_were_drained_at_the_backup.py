"""`metadata attach` without --force ignores offline servers whose disks had all been drained at the time of
the backup.

Two servers are drained, a backup is made, and both get blank disks and data. After a restore they start 5 s
late. --control makes the backup after they have got their new disks.
"""
import sys
import time

from cluster_support import MIB, create_cluster

REFITTED_SERVERS = (2, 3)


def main():
    is_control = "--control" in sys.argv
    with create_cluster() as cluster:
        for _ in range(4):
            cluster.add_server([256])
        cluster.bootstrap()
        contents = cluster.put_files("data", 24, 4 * MIB)
        for index in REFITTED_SERVERS:
            cluster.run("disk", "drain", "--server", index)
            cluster.stop("storage", index)
        cluster.run("metadata", "backup", cluster.directory / "backup")
        for index in REFITTED_SERVERS:
            cluster.servers[index]["disks"].pop().unlink()
            cluster.add_disk(index, 1024)
            cluster.write_config()
            cluster.start("storage", index)
        while len([disk for disk in cluster.get_status()["disks"] if disk["mode"] == "active"]) < 4:
            time.sleep(0.2)
        cluster.wait_until_healthy()
        if is_control:
            cluster.run("metadata", "backup", cluster.directory / "backup")
        cluster.run("rebalance")
        assert not cluster.compare_files(contents), "the files differ before the restore"

        cluster.erase_metadata()
        cluster.run("metadata", "restore", cluster.directory / "backup")
        cluster.start_all("metadata")
        for index in (0, 1):
            cluster.start("storage", index)
        attach = cluster.spawn("attach", "metadata", "attach")
        time.sleep(5)
        print("exit status of attach while servers 2 and 3 are offline:", attach.poll())
        for index in REFITTED_SERVERS:
            cluster.start("storage", index)
        attach.wait(60)
        print(cluster.run("status", "--wait", 30, check=False).stdout)
        print("fsck --quick:", cluster.run("fsck", "--quick", check=False).stdout)
        differences = cluster.compare_files(contents)
        print(
            f"expected: attach waits for the offline disks, and all {len(contents)} files read as they were"
            " written"
        )
        print(f"got: {len(differences)} files differ", *differences[:4], sep="\n  ")
        return 1 if differences else 0


sys.exit(main())
