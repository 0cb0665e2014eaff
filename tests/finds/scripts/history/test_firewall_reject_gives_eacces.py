"""One host of an IPv6 cluster is unreachable, and the network reports "administratively prohibited".

Expected (B5, N2, N3, D3): clients and servers use the other hosts, as for any other unreachable host.
With --control the network reports "no route".
"""
import subprocess
import sys
import time

from library_client import CREATE, READ, WRITE, Client, LibraryError
from namespace_cluster import Cluster, enter_private_namespaces

IS_CONTROL = "--control" in sys.argv
REJECT_TYPE, ROUTE_TYPE = ("no-route", "unreachable") if IS_CONTROL else ("admin-prohibited", "prohibit")


class Ipv6Cluster(Cluster):
    def _write_config(self):
        super()._write_config()
        subprocess.run(["ip", "address", "add", "fd77::1/64", "dev", "br0", "nodad"], check=True)
        text = self.config_path.read_text()
        for node, address in list(self.addresses.items()):
            self.addresses[node] = f"fd77::{address.split('.')[-1]}"
            subprocess.run(
                self.build_command(
                    node, "ip", "address", "add", f"{self.addresses[node]}/64", "dev", "eth0", "nodad"
                ),
                check=True,
            )
            text = text.replace(f'"{address}:', f'"[{self.addresses[node]}]:')
            text = text.replace(f'"{address}"', f'"{self.addresses[node]}"')
        self.config_path.write_text(text)

    def set_firewall(self, node, is_enabled):
        """Make `node` reject the TCP packets that it receives, as firewalld does for a closed port."""
        rule = f"meta l4proto tcp reject with icmpv6 {REJECT_TYPE}" if is_enabled else ""
        rules = "flush ruleset\ntable ip6 faults {\nchain input {\ntype filter hook input priority 0;\n"
        subprocess.run(
            self.build_command(node, "nft", "-f", "-"),
            input=f"{rules}{rule}\n}}\n}}\n",
            text=True,
            check=True,
        )

    def change_routes(self, action, sources, destination):
        for node in set(sources) - {destination}:
            subprocess.run(
                self.build_command(
                    node, "ip", "-6", "route", action, ROUTE_TYPE, self.addresses[destination]
                ),
                check=True,
            )


def report_call(cluster, description, function, *arguments):
    """Return True if the call fails."""
    try:
        function(*arguments, timeout_ms=10000)
        outcome = "success"
    except LibraryError as error:
        outcome = f"{error.error_class} error {error}"
    cluster.log_event(f"{description}: expected success, got {outcome}")
    return outcome != "success"


def connect_client(cluster):
    with cluster.use_network_of("c0"):
        return Client(cluster.config_path)


def main():
    enter_private_namespaces()
    failures = []
    with Ipv6Cluster(storage_count=3, client_count=1) as cluster:
        cluster.log_event(f"the firewall of m0 rejects with {REJECT_TYPE}; m1 and m2 are reachable")
        cluster.set_firewall("m0", True)
        time.sleep(4)
        for _ in range(2):
            result = cluster.run_command("ls", "/")
            cluster.log_event(f"fairfs ls: expected exit status 0, got {result}")
            failures.append(result[0] != 0)
        cluster.set_firewall("m0", False)
        cluster.wait_until_healthy(20)

        cluster.log_event(f"the client's route to s0 has type {ROUTE_TYPE}")
        cluster.change_routes("add", ["c0"], "s0")
        client = connect_client(cluster)
        for index in range(6):
            file = client.open_file(f"/file-{index}", READ | WRITE | CREATE)
            failures.append(report_call(cluster, f"write of file-{index}", file.write_at, 0, bytes(65536)))
        cluster.change_routes("del", ["c0"], "s0")

        leader = cluster.find_leader()
        cluster.log_event(f"the client's route to the leader {leader} has type {ROUTE_TYPE}")
        cluster.change_routes("add", ["c0"], leader)
        client = connect_client(cluster)
        failures.append(report_call(cluster, "mkdir through a relay", client.make_directory, "/first"))
        cluster.kill_processes(leader)
        time.sleep(6)
        cluster.log_event(f"{leader} was killed 6 s ago; the leader is {cluster.find_leader()}")
        failures.append(report_call(cluster, "mkdir after the failover", client.make_directory, "/second"))
    return int(any(failures))


if __name__ == "__main__":
    sys.exit(main())
