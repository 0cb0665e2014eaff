"""While a mount truncates a file that it has not opened, its stat misses another client's acknowledged write.

It returns the size from before the write. With --control the mount has the file open for reading,
and with --appender for appending.
"""
import os
import sys
import threading

from harness import library_client
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

ROUND_COUNT, TRUNCATED_SIZE = 100, 1_000_000

with LocalCluster(server_count=2) as cluster:
    mount_point = cluster.start_mount("mount")
    client = library_client.Client(cluster.config_path)
    stale_results, stat_count = [], 0
    for index in range(ROUND_COUNT):
        path = mount_point / f"file{index}"
        writer = client.open_file(f"/{path.name}", library_client.WRITE | library_client.CREATE)
        descriptors = [os.open(path, os.O_RDONLY)] if IS_CONTROL else []
        if "--appender" in sys.argv:
            descriptors.append(os.open(path, os.O_WRONLY | os.O_APPEND))
        thread = threading.Thread(target=os.truncate, args=[path, TRUNCATED_SIZE])
        thread.start()
        written_size = 0
        while thread.is_alive() and written_size < TRUNCATED_SIZE:
            writer.write_at(written_size, bytes(100))
            written_size += 100
            stat_count += 1
            if (size := path.stat().st_size) < written_size:
                stale_results.append((written_size, size))
        thread.join()
        writer.close()
        for descriptor in descriptors:
            os.close(descriptor)
exit_with_comparison(
    "no size below the end of an acknowledged write",
    f"{len(stale_results)} of {stat_count}; (end, size): {stale_results[:5]}",
    stale_results,
)
