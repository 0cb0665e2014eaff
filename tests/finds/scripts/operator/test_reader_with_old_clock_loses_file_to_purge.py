"""`purge --unused-for 30d` removes files that were just read on a node whose wall clock is behind.

Files are written and read. Then 31 days pass on every clock except that of one mount, which reads them again.
With --control, the mount's clock advances too.
"""
import subprocess
import sys
import time

from clock_support import set_clock_offset, use_clock
from cluster_support import create_cluster
from restore_support import mount_cluster

with create_cluster(metadata_count=1) as cluster:
    for _ in range(2):
        cluster.add_server([96])
    with use_clock(cluster, "site"):
        cluster.bootstrap()
    contents = cluster.put_files("files", 4, 1000)
    time.sleep(1)
    assert not cluster.compare_files(contents)
    set_clock_offset(cluster, "site", 31 * 86400)
    with use_clock(cluster, "site" if "--control" in sys.argv else "node"), mount_cluster(cluster) as root:
        for path, data in contents.items():
            assert subprocess.run(["cat", f"{root}{path}"], capture_output=True, timeout=30).stdout == data
        time.sleep(2)
    time.sleep(1)
    result = cluster.run("purge", "/files", "--unused-for", "30d")
    print("expected no removal, got:", result.stderr.strip())
sys.exit(1 if result.stdout else 0)
