"""On an idle cluster, `..` is the old parent after a directory has moved into the replacement of a sibling.

Node b has `job` and `current` open. Node a runs `mv current job/previous; mkdir current; mv job current/`.
No calls overlap. With --control, the old `current` moves beside `job` and not into it.
"""
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    node_a, node_b = [cluster.start_mount(name) for name in "ab"]
    for name in ("job", "current"):
        (node_a / name).mkdir()
    job, _ = [os.open(node_b / name, os.O_RDONLY) for name in ("job", "current")]
    os.rename(node_a / "current", node_a / ("previous" if IS_CONTROL else "job/previous"))
    (node_a / "current").mkdir()
    os.rename(node_a / "job", node_a / "current/job")
    time.sleep(0.5)
    expected_inode = (node_a / "current").stat().st_ino
    start_time = time.monotonic()
    inode = os.stat("..", dir_fd=job).st_ino
    print(f"inode of ..: expected {expected_inode}, got {inode} after {time.monotonic() - start_time:.2f} s")
exit_with_verdict(inode != expected_inode)
