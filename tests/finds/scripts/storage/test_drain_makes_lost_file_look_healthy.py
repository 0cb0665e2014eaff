"""A file that gives EIO must stay listed after the drain of its damaged disks. --control drains none."""
import time

from damaged_chunks import corrupt_pattern, start_cluster_with_file
from harness.script import IS_CONTROL, exit_with_verdict, make_data, report_difference

data = make_data(1, 300000)
with start_cluster_with_file(9, data) as cluster:
    servers = corrupt_pattern(cluster, data[9000:9032])
    cluster.try_run("fsck")
    for server in [] if IS_CONTROL else servers:
        cluster.try_run("disk", "drain", "--server", server, timeout_s=20)
    time.sleep(3)
    actual = cluster.try_run("fsck")[0], cluster.try_run("find", "/", "--damaged")[1]
    exit_with_verdict(report_difference("fsck's status and damaged files", (1, "/file"), actual))
