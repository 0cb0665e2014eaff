"""All hosts use jumbo frames, and the path between two storage servers drops frames over 1,500 bytes.

Expected (D3, B4, O2, O3): one of the two is taken down and writes continue, or `status` names a problem.
With --control that path drops every frame.
"""
import subprocess
import sys
import threading
import time

from harness.library_client import CREATE, READ, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event

MAX_PACKET_SIZE, TIMEOUT_MS = 0 if "--control" in sys.argv else 1500, 40000


def drop_large_packets(cluster, source, destination):
    rules = (
        "table ip mtu {\nchain input {\ntype filter hook input priority 0;\n"
        f"ip saddr {cluster.addresses[source]} meta length > {MAX_PACKET_SIZE} drop\n}}\n}}\n"
    )
    subprocess.run(cluster.build_command(destination, "nft", "-f", "-"), input=rules, text=True, check=True)


def write_file(file, errors):
    try:
        file.write_at(0, bytes(65536), timeout_ms=TIMEOUT_MS)
    except LibraryError as error:
        errors.append(str(error))


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=3, client_count=1, mtu=9000) as cluster:
        with cluster.use_network_of("c0"):
            client = Client(cluster.config_path)
        files = [client.open_file(f"/file-{index}", READ | WRITE | CREATE) for index in range(24)]
        for file in files:
            file.write_at(0, bytes(65536))
        drop_large_packets(cluster, "storage-0", "storage-1")
        drop_large_packets(cluster, "storage-1", "storage-0")
        log_event(f"packets over {MAX_PACKET_SIZE} bytes are dropped between s0 and s1")
        errors, problems = [], set()
        threads = [threading.Thread(target=write_file, args=[file, errors]) for file in files]
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads):
            problems.update(cluster.get_status()["problems"])
            time.sleep(1)
        log_event(
            f"expected no timeout; {len(errors)} of {len(files)} writes timed out after "
            f"{TIMEOUT_MS // 1000} s {errors[:1]}"
        )
        log_event(f"problems meanwhile: {sorted(problems)}\n{cluster.try_run('status')[1]}")
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
