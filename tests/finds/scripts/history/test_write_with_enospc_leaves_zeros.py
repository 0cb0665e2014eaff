"""A sequential writer that fills the file system leaves zeros inside its file, without any fault.

One process writes a file on a mount with calls of 16 MiB, as dd does, until ENOSPC. The file must then be a
prefix of the data, so that a copy can resume at its size, and its size must be the sum of the counts that the
calls have returned. With --control, the calls have 64 KiB.
"""
import errno
import os

from harness.configured_cluster import ConfiguredCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_verdict, report_difference
from harness.waiting import wait_until

ROUND_COUNT = 3
DATA = b"x" * (64 * KIB if IS_CONTROL else 16 * MIB)


def write_until_full(path):
    """Return the sum of the counts that the calls have returned."""
    written_count = 0
    with open(path, "wb", buffering=0) as file:
        try:
            while written_count < 512 * MIB:
                written_count += file.write(DATA)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
            return written_count
    raise AssertionError("512 MiB fit on four disks of 64 MiB")


with ConfiguredCluster(metadata_count=1) as cluster:
    for _ in range(4):
        cluster.add_server([64])
    cluster.bootstrap()
    root, is_bug_shown = cluster.start_mount("mount"), False
    free_blocks = os.statvfs(root).f_bfree
    for _ in range(ROUND_COUNT):
        written_count = write_until_full(root / "file")
        contents = (root / "file").read_bytes()
        is_bug_shown |= report_difference("size and number of zeros", (written_count, 0),
                                          (len(contents), contents.count(0)))
        (root / "file").unlink()
        wait_until(lambda: os.statvfs(root).f_bfree > 0.95 * free_blocks, 30, 0.2)
    exit_with_verdict(is_bug_shown)
