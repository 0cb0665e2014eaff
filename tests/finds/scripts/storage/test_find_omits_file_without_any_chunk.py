#!/usr/bin/env python3
"""The three servers that have all chunks of a small file are replaced by blank ones.

With --control, the file is large, so that other servers keep some of its chunks.
"""
import time

from harness.disks import find_all_offsets
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from harness.waiting import poll_until

SERVER_COUNT = 6
OPTIONS = ["--flash-per-server", 1]
data = make_data(1, 9 * MIB if IS_CONTROL else 1000)

with LocalCluster(server_count=SERVER_COUNT, disk_size="256MiB", options=OPTIONS) as cluster:
    cluster.run("pool", "set", "capacity", "--code", "4+2")
    cluster.run("put", "/dev/stdin", "/file", input=data, text=False)
    cluster.run("migrate", "/file")
    paths = map(cluster.get_disk_path, range(SERVER_COUNT))
    servers = [index for index, path in enumerate(paths) if find_all_offsets(path, data[:64])]
    assert len(servers) == 3, f"the first bytes are on the servers {servers}"
    for server in servers:
        cluster.wipe(f"storage-{server}")
    cluster.start_daemons(*(f"storage-{server}" for server in servers))
    time.sleep(3)
    print("before accept-loss:", cluster.try_run("find", "/", "--damaged"), cluster.get_status()["problems"])
    for server in servers:
        cluster.run("disk", "accept-loss", "--server", server)
    poll_until(lambda: cluster.get_status()["health"] == "healthy", 30, 1)
    print("get:", cluster.try_run("get", "/file", cluster.directory / "copy"))
    print("status:", cluster.get_status()["health"], "fsck:", cluster.try_run("fsck"))
    listing = cluster.run("find", "/", "--damaged").stdout.split()
exit_with_comparison(["/file"], listing, listing != ["/file"])
