"""The firewall of one storage server admits clients and storage servers, but not the metadata hosts.

Its own connections, and so its heartbeats, work. Expected (C5, D3, O2, O3): truncations complete through a
failover, or `status` names a problem. With --control the firewall blocks both directions.
"""
import subprocess
import sys
import time

from harness.library_client import CREATE, READ, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event

RULE = "drop" if "--control" in sys.argv else "tcp dport 7100 drop"


def report_call(cluster, description, function, *arguments, timeout_ms):
    """Return True if the call fails."""
    try:
        function(*arguments, timeout_ms=timeout_ms)
    except LibraryError as error:
        log_event(f"{description}: expected success, got {error}")
        return True
    return False


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=4, client_count=1) as cluster:
        with cluster.use_network_of("c0"):
            client, reader = Client(cluster.config_path), Client(cluster.config_path)
        files = [client.open_file(f"/file-{index}", READ | WRITE | CREATE) for index in range(12)]
        for file in files:
            file.write_at(0, bytes(1 << 20))
            file.write_at(1 << 20, bytes(4 << 20))
        addresses = ", ".join(cluster.addresses[node] for node in cluster.metadata_nodes)
        rules = (
            "table ip firewall {\nchain input {\ntype filter hook input priority 0;\n"
            f"ip saddr {{ {addresses} }} {RULE}\n}}\n}}\n"
        )
        subprocess.run(
            cluster.build_command("storage-0", "nft", "-f", "-"), input=rules, text=True, check=True
        )
        time.sleep(1)
        for index, file in enumerate(files):
            if report_call(cluster, f"truncation of file-{index}", file.set_size, 100, timeout_ms=25000):
                report_call(
                    cluster,
                    "another client's open",
                    reader.open_file,
                    f"/file-{index}",
                    READ,
                    timeout_ms=5000,
                )
                print(cluster.try_run("status")[1])
                return 1
        print(f"all {len(files)} truncations completed")
    return 0


if __name__ == "__main__":
    sys.exit(main())
