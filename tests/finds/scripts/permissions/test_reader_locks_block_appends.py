"""A user who may only read a file takes 8,192 read locks on it, and the owner's O_APPEND writes then fail.

With --control, the reader takes 8,191 locks.
"""
import fcntl
import os
import signal
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, BOB_UID, UserProcess, call_as

LOCK_COUNT = 8191 if IS_CONTROL else 8192


def main():
    with SharedCluster() as cluster:
        path = cluster.mount() / "log"
        call_as(ALICE_UID, path.write_bytes, b"first line\n")
        reader_pipe = os.pipe()

        def hold_read_locks():
            descriptor = os.open(path, os.O_RDONLY)
            for index in range(LOCK_COUNT):
                fcntl.lockf(descriptor, fcntl.LOCK_SH, 1, 2 * index)
            os.write(reader_pipe[1], b".")
            signal.pause()

        reader_process = UserProcess(BOB_UID, hold_read_locks, timeout_s=300)
        os.close(reader_pipe[1])
        assert os.read(reader_pipe[0], 1) == b".", reader_process.wait_for_outcome()
        outcome = call_as(
            ALICE_UID, lambda: os.write(os.open(path, os.O_WRONLY | os.O_APPEND), b"second line\n")
        )
        os.kill(reader_process.pid, signal.SIGKILL)
        reader_process.wait_for_outcome()
        print(f"expected: the owner's append writes 12 bytes\ngot:      {outcome}")
        return report_verdict(outcome != 12)


sys.exit(main())
