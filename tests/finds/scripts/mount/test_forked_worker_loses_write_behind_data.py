"""Workers write through an inherited write-behind `File`; its `sync` and `close` succeed without their data.

With --control, the file has no write-behind.
"""
import multiprocessing

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

WORKER_COUNT, PIECE_SIZE = 4, 8 * MIB

with LocalCluster() as cluster:
    client = cluster.connect_client()
    with client.open("/field", "w", write_behind_bytes=0 if IS_CONTROL else 64 * MIB) as file:
        workers = [multiprocessing.Process(target=file.write_at, args=(index * PIECE_SIZE, b"x" * PIECE_SIZE))
                   for index in range(WORKER_COUNT)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join(60)
            assert worker.exitcode == 0
        file.sync()
    byte_count = cluster.read_file("/field").count(b"x")
    print(f"expected {WORKER_COUNT * PIECE_SIZE} stored bytes, got {byte_count}")
exit_with_verdict(byte_count != WORKER_COUNT * PIECE_SIZE)
