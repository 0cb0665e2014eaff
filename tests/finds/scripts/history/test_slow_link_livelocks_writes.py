"""The ranks of a node write more at once than the node's link carries in 4 s. There is no fault.

Expected (F5, B3): acknowledged writes use most of the link. With --control there are 8 ranks.
"""
import os
import subprocess
import sys
import threading
import time

from harness.library_client import CREATE, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event

LINK_MBIT_S, CALL_KIB = int(os.environ.get("LINK_MBIT_S", 100)), int(os.environ.get("CALL_KIB", 1024))
RANK_COUNT = 8 if "--control" in sys.argv else int(os.environ.get("RANK_COUNT", 200))
DATA = os.urandom(CALL_KIB << 10)


def get_sent_mib(cluster):
    with open(f"/proc/{cluster.namespace_holders['c0'].pid}/net/dev") as file:
        return int(next(line for line in file if "eth0" in line).split(":")[1].split()[8]) >> 20


def write_region(file, rank, outcomes):
    while True:
        try:
            file.write_at((1 << 20) + rank * len(DATA), DATA, timeout_ms=300000)
            outcomes.append("ok")
        except LibraryError as error:
            outcomes.append(str(error))


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=int(os.environ.get("SERVERS", 8)), client_count=1) as cluster:
        subprocess.run(
            cluster.build_command(
                "c0",
                *f"tc qdisc add dev eth0 root tbf rate {LINK_MBIT_S}mbit burst 128kb latency 50ms".split(),
            ),
            check=True,
        )
        with cluster.use_network_of("c0"):
            client = Client(cluster.config_path)
        file, outcomes = client.open_file("/file", WRITE | CREATE), []
        for rank in range(RANK_COUNT):
            threading.Thread(target=write_region, args=[file, rank, outcomes], daemon=True).start()
            time.sleep(4 / RANK_COUNT)
        for _ in range(4):
            first_sent_mib, first_count = get_sent_mib(cluster), outcomes.count("ok")
            time.sleep(10)
            sent_mib = get_sent_mib(cluster) - first_sent_mib
            written_mib = (outcomes.count("ok") - first_count) * len(DATA) >> 20
            log_event(
                f"in 10 s, {sent_mib} MiB were sent and {written_mib} MiB acknowledged; "
                f"problems: {cluster.get_status()['problems']}"
            )
    return int(written_mib < sent_mib / 2)


if __name__ == "__main__":
    status = main()
    sys.stdout.flush()
    os._exit(status)  # The writers never end.
