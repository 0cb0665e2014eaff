"""While the metadata leader is cut off from the storage servers, acknowledged writes are invisible on another
mount: its mapping is stale, and sendfile gives a false end of file.

With --control a follower is cut off instead of the leader.
"""
import os
import sys
import time

import history_worker
from harness import library_client
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

ROUND_COUNT = 3


def main():
    enter_private_namespaces()
    failed_round_count = 0
    with NamespaceCluster(storage_count=4, client_count=2) as cluster:
        writer_mount, history_worker.MOUNT_POINT = cluster.start_mount("c0"), str(cluster.start_mount("c1"))
        for round_index in range(ROUND_COUNT):
            writer = os.open(writer_mount / f"file{round_index}", os.O_WRONLY | os.O_CREAT)
            os.pwrite(writer, b"%08d" % 0, 0)
            reader = history_worker.MountFile(f"/file{round_index}", library_client.READ)
            reader.map_file(8)
            leader = cluster.find_leader()
            victim = next(
                node for node in cluster.metadata_nodes if (node == leader) != ("--control" in sys.argv)
            )
            cluster.cut_links([victim], cluster.storage_nodes)
            stale_times, short_times, write_count, start_time = [], [], 0, time.monotonic()
            while time.monotonic() < start_time + 9:
                reader.read_mapping(0, 8)  # Loads the page.
                write_count += 1
                contents = b"%08d" % write_count * (write_count + 1)
                os.pwrite(writer, contents, 0)
                elapsed_s = round(time.monotonic() - start_time, 1)
                if reader.read_mapping(0, 8) != contents[:8]:
                    stale_times.append(elapsed_s)
                if not reader.read_with_sendfile(len(contents) - 8, 8):
                    short_times.append(elapsed_s)
                time.sleep(0.1)
            cluster.restore_links()
            print(
                f"expected no stale read after {write_count} acknowledged writes; got"
                f" {len(stale_times)} stale mapping reads and {len(short_times)} false ends of file, at"
                f" {stale_times} s"
            )
            failed_round_count += bool(stale_times or short_times)
            reader.close()
            os.close(writer)
            cluster.poll_problems(30)
    return 1 if failed_round_count else 0


if __name__ == "__main__":
    sys.exit(main())
