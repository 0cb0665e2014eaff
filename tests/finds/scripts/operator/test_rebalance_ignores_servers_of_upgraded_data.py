"""O7: after the upgrade from 0.2.0, `rebalance` moves data off the servers that its layout names.

Needs FAIRFS_OLD_BUILD. --control writes the data after the upgrade.
"""
import os
import sys

from cluster_support import BUILD_DIRECTORY, MIB, create_cluster

IS_CONTROL = "--control" in sys.argv


def write_files(cluster):
    for servers in ("0,1", "2,3"):
        cluster.run("layout", "set", "/", "--servers", servers)
        cluster.put_files(servers, 40, MIB)


def main():
    with create_cluster(binary=os.environ["FAIRFS_OLD_BUILD"] + "/bin/fairfs", metadata_count=1) as cluster:
        for _ in range(5):
            cluster.add_server([128, 128])
        cluster.bootstrap()
        if not IS_CONTROL:
            write_files(cluster)
        cluster.binary = str(BUILD_DIRECTORY / "bin/fairfs")
        cluster.restart("metadata", 0)
        for index in range(5):
            cluster.restart("storage", index)
            cluster.wait_until_healthy()
        if IS_CONTROL:
            write_files(cluster)
        cluster.run("rebalance")
        cluster.wait_until_healthy()
        disks = [disk for disk in cluster.get_status()["disks"] if disk["server"] == 4]
        used_mib = sum(disk["capacity_bytes"] - disk["free_bytes"] for disk in disks) // MIB
        print(f"expected: server 4, which no layout names, holds 0 MiB; got: {used_mib} MiB")
        return int(used_mib != 0)


sys.exit(main())
