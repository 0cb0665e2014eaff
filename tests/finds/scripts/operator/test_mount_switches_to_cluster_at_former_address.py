"""B5, N1, O9: after a failover, a mount uses another cluster that runs at a former metadata address.

Both clusters have one key. --control gives the second cluster an address that the first never had.
"""
import subprocess
import sys

from address_support import move_metadata_host, restart_leader, start_second_cluster
from harness.configured_cluster import ConfiguredCluster


def list_names(path):
    return subprocess.run(["ls", path], capture_output=True, text=True, timeout=30).stdout.split()


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(3):
            cluster.add_server([64])
        cluster.bootstrap()
        cluster.run("mkdir", "/first")
        with cluster.use_mount() as root:
            list_names(root)
            former_host = move_metadata_host(cluster, 2)
            host = f"{cluster.network}.50" if "--control" in sys.argv else former_host
            with start_second_cluster(cluster, host) as second:
                second.run("mkdir", "/second")
                for failover_count in range(1, 13):
                    restart_leader(cluster)
                    if (names := list_names(root)) != ["first"]:
                        break
                print(f"expected: the mount lists ['first']; got: {names} with {failover_count=}")
                return int(names != ["first"])


sys.exit(main())
