"""An io_uring overwrite is appended because the queue holds a completed RWF_APPEND entry for another
registered file.

--control writes the other file without RWF_APPEND. The documented EAGAIN does not count as the bug.
"""
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    program = cluster.directory / "ring_write"
    subprocess.run(["cc", "-o", program, Path(__file__).with_name("ring_write.c"), "-luring"], check=True)
    statuses = []
    for mode, other_mount in [("two_nodes", mount_b), ("one_node", mount_a)]:
        (mount_a / mode).mkdir()
        arguments = [program, mount_a / mode, other_mount / mode, mode + ",control" * IS_CONTROL]
        statuses.append(subprocess.run(arguments, timeout=60).returncode)
exit_with_verdict(1 in statuses)
