"""O12: storage servers that run through a restore forget the metadata addresses that they have learned.

--control changes two of the three addresses.
"""
import sys

from address_support import move_metadata_host
from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from restore_support import restore_backup


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(3):
            cluster.add_server([64])
        cluster.bootstrap()
        put_files(cluster, "files", 3, 1000)
        for index in range(2 if "--control" in sys.argv else 3):
            move_metadata_host(cluster, index)
        cluster.run("metadata", "backup", cluster.directory / "backup")
        print("expected: `metadata attach` succeeds")
        try:
            restore_backup(cluster, cluster.directory / "backup", keeps_storage=True)
        except AssertionError as error:
            print(f"got: {error}")
            return 1
        return 0


sys.exit(main())
