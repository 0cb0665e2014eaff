"""`read` is short only at the end of the file, also after two mounts have set its size at the same time.

Mount A has the file open for reading. A and B call `truncate` at once, with different sizes. After both have
returned, A reads its descriptor from the start, in 16 KiB calls. There is no fault. With --control the calls
run in turn.
"""
import concurrent.futures
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict

ROUND_COUNT = 15

with LocalCluster() as cluster, concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else 2) as pool:
    mount_points = [cluster.start_mount(name) for name in "ab"]
    short_count = 0
    for name in (f"file{index}" for index in range(ROUND_COUNT)):
        paths = [mount_point / name for mount_point in mount_points]
        paths[1].write_bytes(b"x")
        time.sleep(0.1)
        with open(paths[0], "rb", buffering=0) as reader, open(paths[1], "rb"):
            list(pool.map(os.truncate, paths, [MIB, 2 * MIB]))
            time.sleep(0.5)
            length = sum(map(len, iter(lambda: reader.read(16 * KIB), b"")))
        real_size = len(cluster.read_file("/" + name))
        if length != real_size:
            short_count += 1
            print(f"{name}: expected {real_size} bytes from read, got {length}")
    print(f"expected 0 short files, got {short_count} of {ROUND_COUNT}")
exit_with_verdict(short_count != 0)
