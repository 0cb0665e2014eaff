"""O7: `fairfs rebalance` exits with 1 if the leader's background rebalancer moves a group meanwhile.

--control runs the command before the background rebalancer starts.
"""
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.waiting import wait_until


def main():
    with ConfiguredCluster(metadata_count=1) as cluster:
        for _ in range(4):
            cluster.add_server([64] * 8)
        cluster.bootstrap()
        for index in range(10):
            put_files(cluster, f"files-{index}", 600, 65536)
        for _ in range(4):
            index = cluster.add_server([64] * 8)
            cluster.write_config()
            cluster.start_daemon(f"storage-{index}")
        cluster.wait_until_healthy()
        if "--control" not in sys.argv:
            wait_until(lambda: "moving group" in cluster.read_log("metadata-0"), 90)
            time.sleep(1.8)  # The background rebalancer plans every 2 s.
        result = cluster.run("rebalance", "--tolerance", 1, check=False)
        print(f"expected: exit status 0; got: {result.returncode} after "
              f"{result.stdout.count('Moving')} moves {result.stderr.strip()}")
        return result.returncode


sys.exit(main())
