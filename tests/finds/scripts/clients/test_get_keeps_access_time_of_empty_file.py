#!/usr/bin/python3
"""`get` copies files without data, whose old access times would make `purge --unused-for` remove them."""
import time

from harness.local_cluster import LocalCluster
from harness.script import MIB, exit_with_comparison

OLD_TIME_NS = 10**18

with LocalCluster(disk_size="256MiB") as cluster:
    client = cluster.connect_client()
    client.make_directory("/tree")
    sizes = {"/tree/empty": 0, "/tree/hole": 16 * MIB, "/streamed": 0}
    for path, size in sizes.items():
        with client.open(path, "w") as file:
            file.truncate(size)
        client.set_attributes(path, access_time_ns=OLD_TIME_NS)
    cluster.run("get", "-r", "/tree", cluster.directory / "copy")
    cluster.run("get", "/streamed", "-")
    end_time = time.monotonic() + 5
    while True:
        unused_paths = [path for path in sizes if client.stat(path).access_time_ns == OLD_TIME_NS]
        if not unused_paths or time.monotonic() > end_time:
            break
        time.sleep(0.1)
    exit_with_comparison("no file with its old access time", unused_paths, bool(unused_paths))
