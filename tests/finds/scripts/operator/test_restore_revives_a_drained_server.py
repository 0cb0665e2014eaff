"""A server that was drained and switched off after the backup is active again after the restore.

--control takes the backup after the drain.
"""
import sys

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(4):
            cluster.add_server([128])
        cluster.bootstrap()
        put_files(cluster, "data", 8, MIB)
        cluster.run("metadata", "backup", cluster.directory / "backup")
        cluster.run("disk", "drain", "--server", 3)
        cluster.stop("storage-3")
        cluster.wait_until_healthy()
        if "--control" in sys.argv:
            cluster.run("metadata", "backup", cluster.directory / "backup")
        cluster.erase_metadata()
        cluster.run("metadata", "restore", cluster.directory / "backup")
        cluster.start_all("metadata")
        for index in range(3):
            cluster.start_daemon(f"storage-{index}")
        cluster.run("metadata", "attach", "--force")
        status = cluster.run("status", "--wait", 20, check=False)
        print(status.stdout)
        print("expected: the drained disk stays removed, and `status --wait` succeeds")
        print(f"got: it exits with {status.returncode}")
        return status.returncode


sys.exit(main())
