"""A restore marks disks that hold data as removed, if a drained disk was deleted from `disks` after the
backup.

Every step is from docs/operations.md: add disks, back up, drain the old disks, delete them from `disks`,
restore. --control leaves the drained disks in `disks`, so that no slot index changes. One disk of each server
appears 2 s after the other, which fixes the order of registration; --no-delay leaves it to chance.
"""
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files
from harness.script import MIB
from harness.waiting import wait_until

SERVER_COUNT = 4
NEW_DISK_COUNT = 2


def main():
    is_control, has_late_disk = "--control" in sys.argv, "--no-delay" not in sys.argv
    with ConfiguredCluster() as cluster:
        for _ in range(SERVER_COUNT):
            cluster.add_server([512], shard_count=2)
        cluster.bootstrap()
        contents = put_files(cluster, "data", 24, 4 * MIB)
        for index in range(SERVER_COUNT):  # "Add a disk"
            for _ in range(NEW_DISK_COUNT):
                cluster.add_disk(index, 512)
            cluster.write_config()
            cluster.restart(f"storage-{index}")
            cluster.wait_until_healthy()
        cluster.run("metadata", "backup", cluster.directory / "backup")
        for index, server in enumerate(cluster.servers):  # "Drain and remove a disk or a server"
            cluster.run("disk", "drain", cluster.find_disk(server["disks"][0])["id"])
        late_paths = [server["disks"][1] for server in cluster.servers] if has_late_disk else []
        if not is_control:
            for server in cluster.servers:
                del server["disks"][0]
            cluster.write_config()
            for index in range(SERVER_COUNT):
                cluster.restart(f"storage-{index}")
                cluster.wait_until_healthy()
        assert not compare_files(cluster, contents), "the files differ before the restore"
        print("before the restore:\n" + cluster.run("status").stdout)

        cluster.erase_metadata()  # "Restore the metadata"
        cluster.run("metadata", "restore", cluster.directory / "backup")
        cluster.start_all("metadata")
        wait_until(lambda: cluster.get_status()["has_leader"])
        for path in late_paths:
            path.rename(f"{path}.absent")
        cluster.start_all("storage")
        if late_paths:
            time.sleep(2)
        for path in late_paths:
            path.with_name(f"{path.name}.absent").rename(path)
        cluster.run("metadata", "attach")
        status = cluster.run("status", "--wait", 20, check=False)
        print("after the restore:\n" + status.stdout)
        print("fsck --quick:", cluster.run("fsck", "--quick", check=False).stdout)
        differences = compare_files(cluster, contents)
        print(f"expected: all {len(contents)} files of the backup read as they were written")
        print(f"got: {len(differences)} files differ", *differences[:4], sep="\n  ")
        return 1 if differences else 0


sys.exit(main())
