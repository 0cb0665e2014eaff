"""A loss that fsck has found must stay listed after the servers restart. --control restarts none."""
import time

from damaged_chunks import corrupt_pattern, start_cluster_with_file
from harness.script import IS_CONTROL, exit_with_verdict, make_data, report_difference

data = make_data(1, 300000)
with start_cluster_with_file(7, data) as cluster:
    corrupt_pattern(cluster, data[9000:9032])
    cluster.try_run("fsck")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.control("restart", "--server", "all")
    time.sleep(20)
    actual = cluster.get_status()["stripes"]["lost"], cluster.try_run("find", "/", "--damaged")[1]
    exit_with_verdict(report_difference("lost stripes and damaged files", (1, "/file"), actual))
