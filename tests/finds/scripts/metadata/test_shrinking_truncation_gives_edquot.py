"""A truncation that shrinks a file fails with EDQUOT while the file is open for writing.

--control syncs the file first, which reports its size.
"""
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs

MIB = 1 << 20


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        client = fairfs.Client(timeout_s=30)
        client.make_directory("/ocean")
        cluster.run("quota", "set", "--project", "/ocean", "--bytes", "5MiB")
        print("expected: a truncation from 10 MiB to 8 MiB succeeds")
        with client.open("/ocean/file", "w") as file:
            file.write_at(0, bytes(10 * MIB))
            if IS_CONTROL:
                file.sync()
            try:
                file.truncate(8 * MIB)
            except OSError as error:
                print("got:", error)
                return 1
    print("got: success")
    return 0


if __name__ == "__main__":
    sys.exit(main())
