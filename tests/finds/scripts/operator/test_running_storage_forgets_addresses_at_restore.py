"""O12: storage servers that run through a restore forget the metadata addresses that they have learned.

--control changes two of the three addresses.
"""
import sys

from address_support import move_metadata_host
from cluster_support import create_cluster
from restore_support import restore_backup


def main():
    with create_cluster() as cluster:
        for _ in range(3):
            cluster.add_server([64])
        cluster.bootstrap()
        cluster.put_files("files", 3, 1000)
        for index in range(2 if "--control" in sys.argv else 3):
            move_metadata_host(cluster, index)
        cluster.run("metadata", "backup", cluster.directory / "backup")
        print("expected: `metadata attach` succeeds")
        try:
            restore_backup(cluster, cluster.directory / "backup", keeps_storage=True)
        except RuntimeError as error:
            print(f"got: {error}")
            return 1
        return 0


sys.exit(main())
