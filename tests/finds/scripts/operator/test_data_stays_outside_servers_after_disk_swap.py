"""L19, D12: data stays outside its layout's servers for good, although two of those are healthy and empty.

By default, the only disk of a named server is drained and replaced, and files are written in between.
With --late-server, the list names a server that starts after the files are written, and another is drained.
--control adds the new disk, or starts the late server, first.
"""
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import IS_CONTROL, MIB

FILE_COUNT = 60
TIMEOUT_S = 30


def get_used_mib(cluster, servers):
    disks = [disk for disk in cluster.get_status()["disks"] if disk["server"] in servers]
    return sum(disk["capacity_bytes"] - disk["free_bytes"] for disk in disks) // MIB


def replace_disk(cluster):
    def add_new_disk():
        cluster.add_disk(1, 512)
        cluster.write_config()
        cluster.restart("storage-1")
        time.sleep(3)
        cluster.wait_until_healthy()

    old_disk = cluster.find_disk(cluster.servers[1]["disks"][0])["id"]
    cluster.run("layout", "set", "/", "--servers", "0,1")
    if IS_CONTROL:
        add_new_disk()
    cluster.run("disk", "drain", old_disk)
    put_files(cluster, "files", FILE_COUNT, MIB)
    if not IS_CONTROL:
        add_new_disk()


def replace_server(cluster):
    def add_new_server():
        cluster.add_server([512])
        cluster.write_config()
        cluster.start_daemon("storage-4")
        cluster.wait_until_healthy()

    if IS_CONTROL:
        add_new_server()
    cluster.run("layout", "set", "/", "--servers", "0,1,4")
    put_files(cluster, "files", FILE_COUNT, MIB)
    if not IS_CONTROL:
        add_new_server()
    cluster.run("disk", "drain", "--server", 1)


def main():
    with ConfiguredCluster(metadata_count=1) as cluster:
        for _ in range(4):
            cluster.add_server([512])
        cluster.bootstrap()
        empty_mib = get_used_mib(cluster, (2, 3))
        (replace_server if "--late-server" in sys.argv else replace_disk)(cluster)
        time.sleep(3)
        cluster.run("rebalance")
        deadline = time.monotonic() + TIMEOUT_S
        while (outside_mib := get_used_mib(cluster, (2, 3)) - empty_mib) > 20 and time.monotonic() < deadline:
            time.sleep(1)
        print(cluster.run("df").stdout, cluster.run("layout", "get", "/files/0").stdout, sep="")
        health = cluster.get_status()["health"]
        print(f"expected: no data on servers 2 and 3; got: {outside_mib} MiB, status {health}")
        return int(outside_mib > 20)


sys.exit(main())
