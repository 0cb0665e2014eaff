"""An io_uring overwrite is appended because the queue holds a completed RWF_APPEND entry for another
registered file.

--control writes the other file without RWF_APPEND. The documented EAGAIN does not count as the bug.
"""
from mount_cluster import Cluster, IS_CONTROL, Path, exit_with_verdict, subprocess

with Cluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    program = cluster.directory / "ring_write"
    subprocess.run(["cc", "-o", program, Path(__file__).with_name("ring_write.c"), "-luring"], check=True)
    statuses = []
    for mode, other_mount in [("two_nodes", mount_b), ("one_node", mount_a)]:
        (mount_a / mode).mkdir()
        arguments = [program, mount_a / mode, other_mount / mode, mode + ",control" * IS_CONTROL]
        statuses.append(subprocess.run(arguments, timeout=60).returncode)
exit_with_verdict(1 in statuses)
