"""Sparse files of 2^64 bytes in all wrap a user's usage to 0, so a limit that is set later has no effect on
them.

With --control, there is one file fewer.
"""
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as

FILE_SIZE, FILE_COUNT = 2**55, 511 if IS_CONTROL else 512


def create_sparse_files(directory):
    for index in range(FILE_COUNT):
        (directory / str(index)).touch()
        os.truncate(directory / str(index), FILE_SIZE)


def main():
    with SharedCluster() as cluster:
        mount_point = cluster.mount()
        assert call_as(ALICE_UID, create_sparse_files, mount_point) is None
        cluster.run("quota", "set", ALICE_UID, "--bytes", "10MiB")
        print(cluster.run("quota", "list", uid=ALICE_UID).stdout, end="")
        outcome = call_as(ALICE_UID, (mount_point / "new").write_bytes, b"data")
        print(f"expected: about 16 EiB in use, and EDQUOT for a write\ngot:      {outcome}")
        return report_verdict(outcome != "EDQUOT")


sys.exit(main())
