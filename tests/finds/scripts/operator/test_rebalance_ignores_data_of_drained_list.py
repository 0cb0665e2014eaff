"""O7: `rebalance` moves no data that was written under a list of servers which have since been drained.

The manual says that such a layout uses all servers. --control writes the files without a list.
"""
import sys
import time

from cluster_support import MIB, create_cluster

MAX_GAP_PERCENT = 15


def add_servers(cluster, server_count):
    for _ in range(server_count):
        index = cluster.add_server([256])
        cluster.write_config()
        cluster.start("storage", index)
    cluster.wait_until_healthy()


def list_used_percents(cluster):
    disks = [disk for disk in cluster.get_status()["disks"] if disk["mode"] != "removed"]
    return [round(100 - 100 * disk["free_bytes"] / disk["capacity_bytes"]) for disk in disks]


def main():
    with create_cluster(metadata_count=1) as cluster:
        for _ in range(2):
            cluster.add_server([256])
        cluster.bootstrap()
        if "--control" not in sys.argv:
            cluster.run("layout", "set", "/", "--servers", "0,1")
        cluster.put_files("files", 140, MIB)
        add_servers(cluster, 2)
        for index in (0, 1):
            cluster.run("disk", "drain", "--server", index)
            cluster.stop("storage", index)
        add_servers(cluster, 2)
        print(cluster.run("rebalance").stdout.splitlines()[-2:])
        for _ in range(20):
            cluster.run("status", "--wait", 30)
            used_percents = list_used_percents(cluster)
            if max(used_percents) - min(used_percents) <= MAX_GAP_PERCENT:
                break
            time.sleep(1)
        print(f"expected: the disks are within {MAX_GAP_PERCENT}%; got: used_percents={used_percents}")
        return int(max(used_percents) - min(used_percents) > MAX_GAP_PERCENT)


sys.exit(main())
