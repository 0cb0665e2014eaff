"""One host of an IPv6 cluster is unreachable, and the network reports "administratively prohibited".

Expected (B5, N2, N3, D3): clients and servers use the other hosts, as for any other unreachable host.
With --control the network reports "no route".
"""
import subprocess
import sys
import time

from harness.library_client import CREATE, READ, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, log_event

REJECT_TYPE, ROUTE_TYPE = ("no-route", "unreachable") if IS_CONTROL else ("admin-prohibited", "prohibit")


def set_firewall(cluster, node, is_enabled):
    """Make `node` reject the TCP packets that it receives, as firewalld does for a closed port."""
    rule = f"meta l4proto tcp reject with icmpv6 {REJECT_TYPE}" if is_enabled else ""
    rules = "flush ruleset\ntable ip6 faults {\nchain input {\ntype filter hook input priority 0;\n"
    command = cluster.build_command(node, "nft", "-f", "-")
    subprocess.run(command, input=f"{rules}{rule}\n}}\n}}\n", text=True, check=True)


def change_routes(cluster, action, sources, destination):
    for node in set(sources) - {destination}:
        command = ["ip", "-6", "route", action, ROUTE_TYPE, cluster.addresses[destination]]
        subprocess.run(cluster.build_command(node, *command), check=True)


def report_call(cluster, description, function, *arguments):
    """Return True if the call fails."""
    try:
        function(*arguments, timeout_ms=10000)
        outcome = "success"
    except LibraryError as error:
        outcome = f"{error.error_class} error {error}"
    log_event(f"{description}: expected success, got {outcome}")
    return outcome != "success"


def connect_client(cluster):
    with cluster.use_network_of("c0"):
        return Client(cluster.config_path)


def main():
    enter_private_namespaces()
    failures = []
    with NamespaceCluster(storage_count=3, client_count=1, uses_ipv6=True) as cluster:
        log_event(f"the firewall of m0 rejects with {REJECT_TYPE}; m1 and m2 are reachable")
        set_firewall(cluster, "metadata-0", True)
        time.sleep(4)
        for _ in range(2):
            result = cluster.try_run("ls", "/")
            log_event(f"fairfs ls: expected exit status 0, got {result}")
            failures.append(result[0] != 0)
        set_firewall(cluster, "metadata-0", False)
        cluster.poll_problems(20)

        log_event(f"the client's route to s0 has type {ROUTE_TYPE}")
        change_routes(cluster, "add", ["c0"], "storage-0")
        client = connect_client(cluster)
        for index in range(6):
            file = client.open_file(f"/file-{index}", READ | WRITE | CREATE)
            failures.append(report_call(cluster, f"write of file-{index}", file.write_at, 0, bytes(65536)))
        change_routes(cluster, "del", ["c0"], "storage-0")

        leader = cluster.find_leader()
        log_event(f"the client's route to the leader {leader} has type {ROUTE_TYPE}")
        change_routes(cluster, "add", ["c0"], leader)
        client = connect_client(cluster)
        failures.append(report_call(cluster, "mkdir through a relay", client.make_directory, "/first"))
        cluster.kill(leader)
        time.sleep(6)
        log_event(f"{leader} was killed 6 s ago; the leader is {cluster.find_leader()}")
        failures.append(report_call(cluster, "mkdir after the failover", client.make_directory, "/second"))
    return int(any(failures))


if __name__ == "__main__":
    sys.exit(main())
