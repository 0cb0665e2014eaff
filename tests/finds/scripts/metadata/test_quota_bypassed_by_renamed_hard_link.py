"""A rename of one name of a hard-linked file out of a project uncharges the names that stay inside it.

The file can then grow past the project's limit through a name inside the project, and the result is a hard
link across projects, which link() refuses with EXDEV. --control leaves both names inside the project.
"""
import errno
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs

MIB = 1 << 20


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        client = fairfs.Client(timeout_s=30)
        client.make_directory("/ocean")
        cluster.run("quota", "set", "--project", "/ocean", "--bytes", "10MiB")
        with client.open("/ocean/data", "w") as file:
            file.write_at(0, bytes(8 * MIB))
        client.link("/ocean/data", "/ocean/backup")
        try:
            client.rename("/ocean/backup", "/ocean/old" if IS_CONTROL else "/backup")
        except OSError as error:
            print("the rename failed:", error)
        print(cluster.run("quota", "list", "--projects").stdout, end="")
        with client.open("/ocean/data", "r+") as file:
            try:
                for offset in range(8 * MIB, 100 * MIB, MIB):
                    file.write_at(offset, bytes(MIB))
            except OSError as error:
                assert error.errno == errno.EDQUOT, error
        size = client.stat("/ocean/data").size
        print("expected: EDQUOT within one segment (16 MiB) of the limit of 10 MiB")
        print(f"got: /ocean/data has {size // MIB} MiB")
        print(cluster.run("quota", "list", "--projects").stdout, end="")
    return 1 if size > 26 * MIB else 0


if __name__ == "__main__":
    sys.exit(main())
