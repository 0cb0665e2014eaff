"""After RENAME_EXCHANGE of two directories that another node has moved, `..` of the second is wrong.

No calls overlap. With --control, node b calls stat on both new paths before the exchange.
"""
import ctypes
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

AT_FDCWD = -100
RENAME_EXCHANGE = 2

with LocalCluster() as cluster:
    node_a, node_b = [cluster.start_mount(name) for name in "ab"]
    names = ["first", "second", "live", "staging"]
    for name in names:
        (node_a / name).mkdir()
    names_by_inode = {(node_a / name).stat().st_ino: name for name in [*names, "."]}
    descriptors = [os.open(node_b / name, os.O_RDONLY) for name in names]
    os.rename(node_a / "first", node_a / "live/first")
    os.rename(node_a / "second", node_a / "staging/second")
    source, destination = node_b / "live/first", node_b / "staging/second"
    if IS_CONTROL:
        source.stat()
        destination.stat()
    library = ctypes.CDLL(None, use_errno=True)
    if library.renameat2(AT_FDCWD, bytes(source), AT_FDCWD, bytes(destination), RENAME_EXCHANGE) != 0:
        raise OSError(ctypes.get_errno(), "renameat2 failed")
    time.sleep(3)
    parents = [names_by_inode[os.stat("..", dir_fd=descriptor).st_ino] for descriptor in descriptors[:2]]
expected_parents = ["staging", "live"]
print(f"parents of first and second: expected {expected_parents}, got {parents}")
exit_with_verdict(parents != expected_parents)
