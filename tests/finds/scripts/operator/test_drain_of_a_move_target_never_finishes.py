"""A new disk cannot be drained while a rebalance moves a group to it, although the old disk has the data.

--control lets the rebalance finish first.
"""
import subprocess
import sys
import time

from cluster_support import MIB, create_cluster, wait_until

DRAIN_TIMEOUT_S = 30
DISK_MODEL = "{ bandwidth_mib_s = 8, seek_ms = 0.1, flush_ms = 0.1 }"


def main():
    with create_cluster() as cluster:
        for _ in range(3):
            cluster.add_server([512], rack=f"r{min(len(cluster.servers), 1)}")
        added_server = cluster.servers.pop()
        cluster.bootstrap()
        cluster.put_files("data", 56, MIB)
        cluster.servers.append(added_server | {"model": DISK_MODEL})
        cluster.write_config()
        cluster.start("storage", 2)
        cluster.wait_until_healthy()
        rebalance = cluster.spawn("rebalance", "rebalance")
        if "--control" in sys.argv:
            rebalance.wait(60)
        else:
            wait_until(lambda: cluster.get_status()["groups"]["moving"] != 0)
            cluster.stop_process("rebalance")
        start_time = time.monotonic()
        print("expected: the drain of the new server returns")
        try:
            cluster.run("disk", "drain", "--server", 2, timeout_s=DRAIN_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            print(f"got: it has not returned after {DRAIN_TIMEOUT_S} s")
            print(cluster.run("status").stdout, cluster.run("df").stdout, sep="")
            return 1
        print(f"got: it has returned after {time.monotonic() - start_time:.0f} s")
        return 0


sys.exit(main())
