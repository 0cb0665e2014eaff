"""A user who is over the byte quota extends one existing file after another, with only one open at a time.

The files have 1 MiB + 1 byte, so each already has its second segment. With --control, they have 1 MiB.
"""
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as, get_outcome, make_home

MIB = 1 << 20
LIMIT_MIB, FILE_COUNT, APPENDED_MIB, SEGMENT_MIB = 24, 20, 14, 16


def append_data(path):
    with open(path, "ab", buffering=0) as file:
        for _ in range(APPENDED_MIB):
            file.write(b"x" * MIB)


def main():
    with SharedCluster() as cluster:
        home = make_home(cluster.mount(), "alice", ALICE_UID)
        cluster.run("quota", "set", ALICE_UID, "--bytes", f"{LIMIT_MIB}MiB")
        paths = [home / f"output{index}" for index in range(FILE_COUNT)]
        for path in paths:
            call_as(ALICE_UID, path.write_bytes, b"x" * (MIB + (0 if IS_CONTROL else 1)))
        outcomes = call_as(ALICE_UID, lambda: [get_outcome(append_data, path) for path in paths])
        stored_mib = sum(path.stat().st_size for path in paths) // MIB
        print(cluster.run("quota", "list", uid=ALICE_UID).stdout, end="")
        print(f"expected: EDQUOT, with at most {LIMIT_MIB} + {SEGMENT_MIB} MiB stored")
        print(
            f"got:      {outcomes.count('EDQUOT')} of {FILE_COUNT} files gave EDQUOT, with {stored_mib} MiB"
            " stored"
        )
        return report_verdict(stored_mib > LIMIT_MIB + SEGMENT_MIB)


sys.exit(main())
