"""The leader's host cannot connect to the storage port, but receives heartbeats. The followers can connect.

Expected (C5, O2, O3): truncations complete through a relay or an election, or `status` names a problem.
With --two-servers only s0 and s1 drop connections from the metadata hosts. With --control the leader's host
also drops the storage servers' connections.
"""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.library_client import CREATE, READ, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

TIMEOUT_MS = 25000


def add_rule(cluster, node, hook, rule):
    rules = f"table ip firewall {{\nchain {hook} {{\ntype filter hook {hook} priority 0;\n{rule}\n}}\n}}\n"
    subprocess.run(cluster.build_command(node, "nft", "-f", "-"), input=rules, text=True, check=True)


def format_addresses(cluster, nodes):
    return "{ " + ", ".join(cluster.addresses[node] for node in nodes) + " }"


def has_truncation_failed(file):
    try:
        file.set_size(100, timeout_ms=TIMEOUT_MS)
    except LibraryError:
        return True
    return False


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=4, client_count=1) as cluster:
        with cluster.use_network_of("c0"):
            client = Client(cluster.config_path)
        files = [client.open_file(f"/file-{index}", READ | WRITE | CREATE) for index in range(12)]
        for file in files:
            file.write_at(0, bytes(1 << 20))
            file.write_at(1 << 20, bytes(4 << 20))
        if "--control" in sys.argv:
            sources = format_addresses(cluster, cluster.storage_nodes)
            add_rule(cluster, cluster.find_leader(), "input", f"ip saddr {sources} drop")
        elif "--two-servers" in sys.argv:
            sources = format_addresses(cluster, cluster.metadata_nodes)
            for node in ("storage-0", "storage-1"):
                add_rule(cluster, node, "input", f"ip saddr {sources} tcp dport 7100 drop")
        else:
            add_rule(cluster, cluster.find_leader(), "output", "tcp dport 7100 drop")
        time.sleep(1)
        with ThreadPoolExecutor(len(files)) as executor:
            failure_count = sum(executor.map(has_truncation_failed, files))
        print(f"expected no timeout of {TIMEOUT_MS} ms, got {failure_count} of {len(files)} truncations")
        print(cluster.try_run("status")[1])
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
