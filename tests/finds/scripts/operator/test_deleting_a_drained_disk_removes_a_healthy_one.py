"""Deleting a drained disk from `disks` permanently removes the next disk, if that one opens later than its
neighbour.

The server is off until its data has been repaired elsewhere, as when it is powered down to take the disk out.
`status` then says healthy without the disk. --control leaves the drained disk in `disks`.
"""
import sys
import time

from cluster_support import MIB, create_cluster, wait_until


def main():
    with create_cluster() as cluster:
        for _ in range(3):
            cluster.add_server([256, 256, 256])
        cluster.bootstrap()
        cluster.put_files("data", 12, 4 * MIB)
        drained_path, late_path, _ = cluster.servers[0]["disks"]
        cluster.run("disk", "drain", cluster.find_disk(drained_path)["id"])
        cluster.stop("storage", 0)
        wait_until(lambda: sum(disk["is_up"] for disk in cluster.get_status()["disks"]) == 6)
        wait_until(lambda: "replica groups (" not in cluster.run("status").stdout)
        if "--control" not in sys.argv:
            cluster.servers[0]["disks"].remove(drained_path)
            cluster.write_config()
        absent_path = late_path.rename(f"{late_path}.absent")
        cluster.start("storage", 0)
        time.sleep(2)
        absent_path.rename(late_path)
        time.sleep(2)
        cluster.restart("storage", 0)
        print(cluster.run("status", "--wait", 30, check=False).stdout + cluster.run("df").stdout)
        disk = cluster.find_disk(late_path)
        print(cluster.run("disk", "keep", disk["id"], check=False).stderr)
        print(f"expected: {late_path.name}, which was never drained, is active, or `status` names it")
        print(f"got: mode {disk['mode']}, health {cluster.get_status()['health']}")
        return 1 if disk["mode"] != "active" else 0


sys.exit(main())
