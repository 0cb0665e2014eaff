"""Two hosts whose loss was accepted boot before the survivor, serve the old names, and erase the newer files.

No directory is copied or rolled back. --control boots all three hosts together.
"""
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files
from harness.script import MIB

FILE_COUNT = 16
SURVIVOR_DELAY_S = 35


def start_host(cluster, index):
    cluster.start_daemon(f"etcd-{index}")
    cluster.start_daemon(f"metadata-{index}")


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(2):
            cluster.add_server([1024])
        cluster.bootstrap()
        cluster.run("mkdir", "/before")
        cluster.stop_all(signal.SIGKILL)
        start_host(cluster, 0)
        cluster.start_all("storage")
        time.sleep(3)
        cluster.run("metadata", "accept-loss")
        contents = put_files(cluster, "after", FILE_COUNT, MIB)
        print("ls / after accept-loss:", cluster.run("ls", "/").stdout.split())

        cluster.stop_all()
        start_host(cluster, 1)
        start_host(cluster, 2)
        cluster.start_all("storage")
        if "--control" not in sys.argv:
            listing = cluster.run("ls", "/", check=False)
            print("ls / before host 0 has booted:", listing.stdout.split(), listing.stderr)
            time.sleep(SURVIVOR_DELAY_S)
        start_host(cluster, 0)
        time.sleep(3)
        status = cluster.run("status", "--wait", 15, check=False)
        print(status.stdout)
        if status.returncode != 0:
            cluster.stop_all()
            for index in range(3):
                start_host(cluster, index)
            cluster.start_all("storage")
            status = cluster.run("status", "--wait", 20, check=False)
            print("after a full restart:", status.stdout)
        print("ls / with all hosts:", cluster.run("ls", "/", check=False).stdout.split())
        differences = compare_files(cluster, contents)
        print(f"expected: all {len(contents)} files")
        print(f"got: {len(differences)} files differ", *differences[:3], sep="\n  ")
        return 1 if differences else 0


sys.exit(main())
