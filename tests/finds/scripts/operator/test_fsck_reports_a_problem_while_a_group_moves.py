"""`fsck` exits with 1 on an intact cluster if a replica group changes its epoch during the listing.

`rebalance` stands for the background rebalancer, which needs a minute to start. --control leaves it out.
"""
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB
from harness.waiting import wait_until


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(4):
            cluster.add_server([256], model="{ bandwidth_mib_s = 60, seek_ms = 1, flush_ms = 1 }")
        cluster.bootstrap()
        put_files(cluster, "data", 30, 8 * MIB)
        for _ in range(2):
            index = cluster.add_server([256])
            cluster.write_config()
            cluster.start_daemon(f"storage-{index}")
        wait_until(lambda: len(cluster.get_status()["disks"]) == 6)
        if "--control" not in sys.argv:
            cluster.start_command("rebalance", "rebalance", "--tolerance", 1)
        results, deadline = [], time.monotonic() + 25
        while time.monotonic() < deadline:
            results.append(cluster.run("fsck", "--quick", check=False))
        cluster.wait_until_healthy()
        failures = [result.stdout for result in results if result.returncode != 0]
        print("the final check:", cluster.run("fsck").stdout)
        print("expected: every check of intact data exits with 0")
        print(f"got: {len(failures)} of {len(results)} exit with 1", *failures[:1], sep="\n  ")
        return 1 if failures else 0


sys.exit(main())
