"""A reader that follows a sequential writer with sendfile gets zeros while its mount loses and regains
leases.

Links of the reader, the storage servers and the metadata servers are cut for up to 3.5 s, overlapping.
With --control the reader uses pread.
"""
import os
import random
import sys
import threading
import time

import history_worker
from harness import library_client
from history_worker import get_stream_bytes
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event

FILE_COUNT = 24
DURATION_S = 90


def main():
    enter_private_namespaces()
    mismatches, read_counts = [], [0] * FILE_COUNT
    with NamespaceCluster(storage_count=3, client_count=2, disk_size="512MiB") as cluster:
        writer_mount, history_worker.MOUNT_POINT = cluster.start_mount("c0"), str(cluster.start_mount("c1"))
        writers = [
            os.open(writer_mount / f"file{index}", os.O_WRONLY | os.O_CREAT) for index in range(FILE_COUNT)
        ]
        readers = [
            history_worker.MountFile(f"/file{index}", library_client.READ) for index in range(FILE_COUNT)
        ]
        stop_event, rule_lock = threading.Event(), threading.Lock()

        def write_stream(descriptor):
            offset = 0
            while not stop_event.wait(random.expovariate(2)):
                offset += os.pwrite(
                    descriptor, get_stream_bytes(offset, random.choice([1000, 30000])), offset
                )

        def follow_stream(index):
            position = 0
            read_function = (
                readers[index].read_at if "--control" in sys.argv else readers[index].read_with_sendfile
            )
            while not stop_event.wait(random.expovariate(100)):
                start_time = time.monotonic()
                data = read_function(position, 1 << 19)
                read_counts[index] += 1
                if data != get_stream_bytes(position, len(data)):
                    mismatches.append(
                        f"{data.count(0)} zeros from offset {position + data.find(0)} in a read of "
                        f"{len(data)} bytes at {position} that took {time.monotonic() - start_time:.1f} s"
                    )
                    log_event(mismatches[-1])
                position += len(data)

        threads = [threading.Thread(target=write_stream, args=[descriptor]) for descriptor in writers]
        threads += [threading.Thread(target=follow_stream, args=[index]) for index in range(FILE_COUNT)]
        for thread in threads:
            thread.start()
        deadline = time.monotonic() + DURATION_S

        def repeat_cuts(rule_id, choose_links):
            while time.monotonic() < deadline:
                time.sleep(random.uniform(0.2, 2))
                with rule_lock:
                    cluster.cut_links(
                        *choose_links(), random.choice(["drop", "reset", "lossy"]), rule_id=rule_id
                    )
                time.sleep(random.uniform(0.5, 3.5))
                with rule_lock:
                    cluster.restore_links(rule_id)

        link_choosers = {
            "storage": lambda: ([random.choice(cluster.storage_nodes)], cluster.storage_nodes),
            "reader": lambda: (["c1"], random.sample(cluster.storage_nodes + cluster.metadata_nodes, 3)),
            "leader": lambda: ([random.choice(cluster.metadata_nodes)], cluster.etcd_nodes),
        }
        fault_threads = [threading.Thread(target=repeat_cuts, args=entry) for entry in link_choosers.items()]
        for thread in fault_threads:
            thread.start()
        for thread in fault_threads:
            thread.join()
        stop_event.set()
        for thread in threads:
            thread.join()
        for reader, writer in zip(readers, writers):
            reader.close()
            os.close(writer)
    print(f"expected the writer's bytes in all {sum(read_counts)} reads; got {len(mismatches)} wrong reads")
    return 1 if mismatches else 0


if __name__ == "__main__":
    sys.exit(main())
