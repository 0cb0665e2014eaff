"""The link from one storage server to a client corrupts large packets. Both disk copies are intact.

Expected (B5, D7, D3): a read returns the data, waits, or fails with a retryable error. With --control the
link drops those packets.
"""
import collections
import os
import subprocess
import sys

from harness.library_client import CREATE, READ, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

ACTION = "drop" if "--control" in sys.argv else "@th,1920,8 set 0x5a"


def main():
    enter_private_namespaces()
    with NamespaceCluster(storage_count=3, client_count=1) as cluster:
        with cluster.use_network_of("c0"):
            client = Client(cluster.config_path)
        data = os.urandom(1000000)
        files = [client.open_file(f"/file-{index}", READ | WRITE | CREATE) for index in range(6)]
        for file in files:
            file.write_at(0, data)
        rules = (
            "table ip damage {\nchain input {\ntype filter hook input priority 0;\n"
            f"ip saddr {cluster.addresses['storage-0']} meta length > 1000 numgen random mod 100 < 5 {ACTION}"
            "\n}\n}\n"
        )
        subprocess.run(cluster.build_command("c0", "nft", "-f", "-"), input=rules, text=True, check=True)
        outcomes = collections.Counter()
        for file in files * 20:
            try:
                outcomes["correct" if file.read_at(0, 1 << 20, timeout_ms=20000) == data else "wrong"] += 1
            except LibraryError as error:
                outcomes[f"{error.error_class} error, errno {error.errno}"] += 1
                last_error = error
        print(f"expected only correct data or retryable errors; got {dict(outcomes)}")
        has_failed = any(outcome.startswith(("permanent", "wrong")) for outcome in outcomes)
        if has_failed:
            print(last_error, "\nfsck:", cluster.try_run("fsck"))
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
