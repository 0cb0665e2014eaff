"""N2, O9: after a failover, storage servers keep reporting to another cluster at a former metadata address.

Both clusters have one key. --control gives the second cluster an address that the first never had.
"""
import sys

from address_support import move_metadata_host, restart_leader, start_second_cluster
from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(3):
            cluster.add_server([64])
        cluster.bootstrap()
        put_files(cluster, "files", 3, 1000)
        former_host = move_metadata_host(cluster, 2)
        host = f"{cluster.network}.50" if "--control" in sys.argv else former_host
        with start_second_cluster(cluster, host):
            for failover_count in range(1, 13):
                restart_leader(cluster)
                if cluster.run("status", "--wait", 40, check=False).returncode != 0:
                    break
            up_count = sum(disk["is_up"] for disk in cluster.get_status()["disks"])
            print(f"expected: 3 disks are up within 40 s; got: {up_count} with {failover_count=}")
            return int(up_count != 3)


sys.exit(main())
