"""Writes that extend existing files are not checked against a quota that is already exceeded.

20 files of just over 1 MiB use half of a 40 MiB quota. Each is then opened, extended to 15 MiB and closed, so
only one file is open at a time. --control writes the same amount to new files instead.
"""
import errno
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL

import fairfs

MIB = 1 << 20
FILE_COUNT = 20
LIMIT_MIB = 40
SEGMENT_MIB = 16


def main():
    with LocalCluster() as cluster:
        client = fairfs.Client(timeout_s=60)
        client.make_directory("/ocean")
        cluster.run("quota", "set", "--project", "/ocean", "--bytes", f"{LIMIT_MIB}MiB")
        for index in range(FILE_COUNT):
            with client.open(f"/ocean/log{index}", "w") as file:
                file.write_at(0, bytes(MIB + 1))
        refusal_count = 0
        for index in range(FILE_COUNT):
            try:
                with client.open(f"/ocean/new{index}" if IS_CONTROL else f"/ocean/log{index}", "a") as file:
                    for _ in range(14):
                        file.append(bytes(MIB))
            except OSError as error:
                assert error.errno == errno.EDQUOT, error
                refusal_count += 1
        used_mib = sum(entry.size for entry in client.list_directory("/ocean").values()) // MIB
        print(f"expected: EDQUOT, and at most {LIMIT_MIB} MiB plus one segment of {SEGMENT_MIB} MiB")
        print(f"got: {refusal_count} times EDQUOT, and {used_mib} MiB")
        print(cluster.run("quota", "list", "--projects").stdout, end="")
    return 1 if used_mib > LIMIT_MIB + SEGMENT_MIB else 0


if __name__ == "__main__":
    sys.exit(main())
