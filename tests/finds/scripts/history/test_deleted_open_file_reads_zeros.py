"""A file that was deleted while its reader's session had expired reads as zeros, not ESTALE.

The file is unlinked while it is open, and its reader is cut off for 26 s. The storage servers are then
restarted one at a time, each once the cluster is healthy. With --control they are not restarted.
"""
import errno
import os
import sys
import time

import library_client
from namespace_cluster import Cluster, enter_private_namespaces

FILE_COUNT = 8
CONTENTS = b"\xab" * 65536


def describe_read(read_function):
    try:
        data = read_function()
    except OSError as error:
        return errno.errorcode[error.errno]
    return "data" if data == CONTENTS else f"{len(data)} zeros" if data == bytes(len(data)) else "other bytes"


def main():
    enter_private_namespaces()
    with Cluster(storage_count=4, client_count=2) as cluster:
        reader_mount, other_mount = cluster.add_mount("c0"), cluster.add_mount("c1")
        with cluster.use_network_of("c0"):
            client = library_client.Client(cluster.config_path)
        names = [f"input{index}" for index in range(FILE_COUNT)]
        for name in names:
            (other_mount / name).write_bytes(CONTENTS)
        descriptors = [os.open(reader_mount / name, os.O_RDONLY) for name in names]
        files = [client.open_file(f"/{name}", library_client.READ) for name in names]
        for name in names:
            (other_mount / name).unlink()

        def read_all_files(label):
            results = {
                "mount": [describe_read(lambda: os.pread(entry, 65536, 0)) for entry in descriptors],
                "library": [describe_read(lambda: file.read_at(0, 65536, 20000)) for file in files],
            }
            for interface, values in results.items():
                print(f"{label}, {interface}: expected data or ESTALE, got {values}")
            return [
                value for values in results.values() for value in values if value not in ("data", "ESTALE")
            ]

        wrong_results = read_all_files("after the unlink")
        cluster.cut_links(["c0"], cluster.nodes)
        time.sleep(26)
        cluster.restore_links()
        time.sleep(6)
        wrong_results += read_all_files("after the partition")
        if "--control" not in sys.argv:
            for server in cluster.storage_nodes:
                cluster.kill_processes(server)
                time.sleep(17)
                cluster.start_daemon(server)
                print(f"restarted {server}; problems: {cluster.wait_until_healthy(60)}")
                wrong_results += read_all_files(f"after the restart of {server}")
                if wrong_results:
                    break
        for descriptor in descriptors:
            os.close(descriptor)
    return 1 if wrong_results else 0


if __name__ == "__main__":
    sys.exit(main())
