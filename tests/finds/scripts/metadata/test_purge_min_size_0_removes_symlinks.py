"""`purge --min-size 0` also removes symlinks, although a size condition matches only regular files.

--control uses --min-size 1.
"""
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        client = fairfs.Client(timeout_s=30)
        client.make_directory("/scratch")
        with client.open("/scratch/file", "w") as file:
            file.write_at(0, b"data")
        client.make_symlink("/archive", "/scratch/symlink")
        result = cluster.run("purge", "/scratch", "--user", 0, "--min-size", int(IS_CONTROL))
    removed = sorted(result.stdout.split())
    print("expected: the purge removes ['/scratch/file']")
    print("got: it removed", removed)
    return 0 if removed == ["/scratch/file"] else 1


if __name__ == "__main__":
    sys.exit(main())
