"""After a silent 56 s partition between the metadata servers and etcd has ended, the file system stays down.

With --control the partition resets connections instead of dropping packets.
"""
import sys
import time

from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

PARTITION_S = 56
MAX_RECOVERY_S = 10


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=2, client_count=1) as cluster:
        client = library_client.Client(cluster.config_path)
        client.make_directory("/before")
        cluster.cut_links(
            cluster.metadata_nodes, cluster.etcd_nodes, "reset" if "--control" in sys.argv else "drop"
        )
        time.sleep(PARTITION_S)
        cluster.restore_links()
        restore_time = time.monotonic()
        client.make_directory("/after", timeout_ms=120_000)
        recovery_s = time.monotonic() - restore_time
    print(
        f"expected mkdir to succeed within {MAX_RECOVERY_S} s of the end of the partition; got"
        f" {recovery_s:.1f} s"
    )
    return 1 if recovery_s > MAX_RECOVERY_S else 0


if __name__ == "__main__":
    sys.exit(main())
