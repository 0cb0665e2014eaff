"""A firewall closes the port of the storage server of disk 0. Its outgoing connections still work.

Expected (D3, B1): that server is taken down, and the others serve every read and write within seconds, as
they do with --control, where the firewall blocks both directions. With --restart the server restarts with
its port closed. With --reject the firewall sends resets.
"""
import collections
import re
import subprocess
import sys
import threading
import time

from harness.library_client import CREATE, READ, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event

STORAGE_COUNT, FILE_COUNT, DURATION_S, DATA = 6, 12, 32, bytes(4 << 20)
ACTION = "reject with tcp reset" if "--reject" in sys.argv else "drop"
RULE = "drop" if "--control" in sys.argv else f"tcp dport 7100 {ACTION}"


def find_server(cluster, disk):
    pattern = rf"slot 0 is registered as disk {disk}\b"
    return next(
        node
        for node in cluster.storage_nodes
        if re.search(pattern, cluster.read_log(node))
    )


def use_file(client, file, index, outcomes):
    """Read, overwrite or create a file once a second, depending on `index`."""
    kind, deadline = ("read", "overwrite", "create")[index % 3], time.monotonic() + DURATION_S - 10
    while time.monotonic() < deadline:
        try:
            if kind == "read":
                file.read_at(0, len(DATA), timeout_ms=10000)
            elif kind == "overwrite":
                file.write_at(0, DATA, timeout_ms=10000)
            else:
                new_file = client.open_file(f"/new-{index}-{time.monotonic()}", WRITE | CREATE)
                new_file.write_at(0, DATA[:65536], timeout_ms=10000)
            outcomes.append(f"{kind} succeeded")
        except LibraryError:
            outcomes.append(f"{kind} timed out")
        time.sleep(1)


def main():
    enter_private_namespaces()
    with NamespaceCluster(STORAGE_COUNT, client_count=1) as cluster:
        with cluster.use_network_of("c0"):
            client = Client(cluster.config_path)
        files = [client.open_file(f"/file-{index}", READ | WRITE | CREATE) for index in range(FILE_COUNT)]
        for file in files:
            file.write_at(0, DATA)
        node = find_server(cluster, 0)
        if "--restart" in sys.argv:
            cluster.kill(node)
        rules = f"table ip firewall {{\nchain input {{\ntype filter hook input priority 0;\n{RULE}\n}}\n}}\n"
        subprocess.run(cluster.build_command(node, "nft", "-f", "-"), input=rules, text=True, check=True)
        cluster.start_daemons(node)
        log_event(f"the firewall of {node} (disk 0) has the rule: {RULE}")
        outcomes = []
        threads = [
            threading.Thread(target=use_file, args=[client, file, index, outcomes])
            for index, file in enumerate(files)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        log = "".join(path.read_text() for path in (cluster.directory / "logs").glob("m*.log"))
        suspended_disks = re.findall(r"suspending disk (\d+)", log)
        log_event(f"expected no timeout of 10 s, got {sorted(collections.Counter(outcomes).items())}")
        log_event(f"expected no suspension except of disk 0, got {suspended_disks}")
        print(*(problem[:150] for problem in cluster.get_status()["problems"]), sep="\n")
    return int(any(outcome.endswith("timed out") for outcome in outcomes))


if __name__ == "__main__":
    sys.exit(main())
