"""WRONG42 again: copy_file_range within a file passes the end of its source if the node has two descriptors
of it.

The steps are those of test_copy_within_a_file_ends_at_the_end_of_its_source, with a separate source
descriptor. The second case appends a file to itself with a large length. --control has one remote writer in
place of eight.
"""
import contextlib
import errno
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

is_bug_shown = False
with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    for name, arguments, expected in [
        ("tail", (4000, 900, 5000), (100, 5100)),
        ("double", (MIB, 0, 1000), (1000, 2000)),
    ]:
        with contextlib.ExitStack() as stack:
            writers = [
                stack.enter_context(open(mount_a / name, "w+b", 0)) for _ in range(1 if IS_CONTROL else 8)
            ]
            writers[0].write(b"a" * 1000)
            destination, source = (
                stack.enter_context(open(mount_b / name, mode, 0)).fileno() for mode in ("r+b", "rb")
            )
            try:
                result = os.copy_file_range(source, destination, *arguments)
            except OSError as error:
                result = errno.errorcode[error.errno]
        actual = result, len(cluster.read_file(name))
        print(f"(length, source, destination)={arguments}: expected (count, size)={expected}, got {actual}")
        is_bug_shown |= actual != expected
exit_with_verdict(is_bug_shown)
