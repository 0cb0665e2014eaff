"""A leader that reaches etcd and one of five storage servers never resigns, although four reach a follower.

Metadata requests of all clients then hang, and their sessions expire. With --control the leader reaches no
storage server, and resigns.
"""
import sys
import time

from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

TIMEOUT_S = 45


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=5, client_count=1) as cluster:
        with cluster.use_network_of("c0"):
            client = library_client.Client(cluster.config_path)
        client.make_directory("/before")
        leader = cluster.find_leader()
        reachable_nodes = cluster.etcd_nodes + ([] if "--control" in sys.argv else ["storage-0"])
        cluster.cut_links([leader], [node for node in cluster.nodes if node not in reachable_nodes])
        start_time = time.monotonic()
        try:
            client.make_directory("/during", timeout_ms=TIMEOUT_S * 1000)
            result = "success"
        except OSError as error:
            result = str(error)
        print(
            f"leader {leader} reaches {reachable_nodes}; expected mkdir to succeed within {TIMEOUT_S} s, got "
            f"{result} after {time.monotonic() - start_time:.1f} s"
        )
        print("resignations:", cluster.read_log(leader).count("resigns"))
    return 0 if result == "success" else 1


if __name__ == "__main__":
    sys.exit(main())
