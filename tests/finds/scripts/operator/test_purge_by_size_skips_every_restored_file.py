"""After a restore, `purge --max-size` permanently skips every file that `find --max-size` lists.

--control omits the restore.
"""
import sys

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files

FILE_COUNT = 16


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(2):
            cluster.add_server([256])
        cluster.bootstrap()
        contents = put_files(cluster, "data", FILE_COUNT, 1000)
        if "--control" not in sys.argv:
            cluster.run("metadata", "backup", cluster.directory / "backup")
            cluster.erase_metadata()
            cluster.run("metadata", "restore", cluster.directory / "backup")
            cluster.start_all("metadata")
            cluster.start_all("storage")
            cluster.run("metadata", "attach")
            cluster.wait_until_healthy()
        assert compare_files(cluster, contents) == []
        matches = cluster.run("find", "/", "--max-size", "1MiB").stdout.split()
        result = cluster.run("purge", "/", "--max-size", "1MiB")
        print(f"expected: purge removes the {len(matches)} closed files that find lists")
        print(f"got: {result.stderr.strip()}")
        return 0 if len(result.stdout.split()) == FILE_COUNT else 1


sys.exit(main())
