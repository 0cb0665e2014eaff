"""A follower of a sequential writer reads zeros after a third client overwrites old data and syncs it.

One storage server is paused for 1 s, less than a failover takes, so some pieces of an extending write wait.
--control omits the third client's fsync; --close replaces it with close; --library uses library clients.
"""
import random
import signal
import sys
import threading
import time

import library_client as binding
from namespace_cluster import enter_private_namespaces
from test_follower_reads_zeros_after_other_clients_fsync import MountFile
from tmpfs_cluster import TmpfsCluster

MIB = 1 << 20


def run_round(cluster, open_file, path, server):
    writer = open_file(0, path, binding.WRITE | binding.CREATE)
    writer.write_at(0, b"x" * 4 * MIB)
    overwriter, reader = open_file(1, path, binding.WRITE), open_file(2, path, binding.READ)

    def overwrite_old_byte():
        time.sleep(0.2)
        overwriter.write_at(random.randrange(MIB, 4 * MIB), b"x")
        if "--close" in sys.argv:
            overwriter.close()
        elif "--control" not in sys.argv:
            overwriter.sync_data()

    cluster.signal_process(server, signal.SIGSTOP)
    threads = [threading.Thread(target=writer.write_at, args=[4 * MIB, b"x" * 6 * MIB]),
               threading.Thread(target=overwrite_old_byte),
               threading.Timer(1, cluster.signal_process, [server, signal.SIGCONT])]
    for thread in threads:
        thread.start()
    time.sleep(0.4)
    data = reader.read_at(4 * MIB, 4 * MIB)
    for thread in threads:
        thread.join()
    assert reader.read_at(0, 11 * MIB) == b"x" * 10 * MIB, "the final contents differ"
    return data.count(0)


def main():
    enter_private_namespaces()
    with TmpfsCluster(4, 3) as cluster:
        is_library = "--library" in sys.argv
        clients = [binding.Client(cluster.config_path) if is_library else cluster.add_mount(node)
                   for node in cluster.client_nodes]

        def open_file(index, path, flags):
            client = clients[index]
            return client.open_file(path, flags) if is_library else MountFile(f"{client}{path}", flags)

        zero_counts = [run_round(cluster, open_file, f"/file{index}", f"s{index % 4}") for index in range(24)]
    print("expected: no zeros, because only b'x' is written, sequentially")
    print(f"got: zeros in {sum(map(bool, zero_counts))} of 24 files, up to {max(zero_counts)} bytes")
    return int(any(zero_counts))


if __name__ == "__main__":
    sys.exit(main())
