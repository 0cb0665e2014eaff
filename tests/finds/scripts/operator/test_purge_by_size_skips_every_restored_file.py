"""After a restore, `purge --max-size` permanently skips every file that `find --max-size` lists.

--control omits the restore.
"""
import sys

from cluster_support import create_cluster

FILE_COUNT = 16


def main():
    with create_cluster() as cluster:
        for _ in range(2):
            cluster.add_server([256])
        cluster.bootstrap()
        contents = cluster.put_files("data", FILE_COUNT, 1000)
        if "--control" not in sys.argv:
            cluster.run("metadata", "backup", cluster.directory / "backup")
            cluster.erase_metadata()
            cluster.run("metadata", "restore", cluster.directory / "backup")
            cluster.start_all("metadata")
            cluster.start_all("storage")
            cluster.run("metadata", "attach")
            cluster.wait_until_healthy()
        assert cluster.compare_files(contents) == []
        matches = cluster.run("find", "/", "--max-size", "1MiB").stdout.split()
        result = cluster.run("purge", "/", "--max-size", "1MiB")
        print(f"expected: purge removes the {len(matches)} closed files that find lists")
        print(f"got: {result.stderr.strip()}")
        return 0 if len(result.stdout.split()) == FILE_COUNT else 1


sys.exit(main())
