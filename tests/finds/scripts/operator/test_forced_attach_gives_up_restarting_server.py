"""`attach --force` for one dead server also gives up another that restarts as the 30 s end.

With --control, that restart is 15 s earlier.
"""
import signal
import sys
import time

from cluster_support import MIB, create_cluster
from restore_support import load_backup

with create_cluster() as cluster:
    for _ in range(4):
        cluster.add_server([256])
    cluster.bootstrap()
    contents = cluster.put_files("files", 30, 4 * MIB)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    load_backup(cluster, cluster.directory / "backup", stopped_servers=[3])
    process = cluster.spawn("attach", "metadata", "attach", "--force")
    time.sleep(13 if "--control" in sys.argv else 28)
    cluster.stop("storage", 2, signal.SIGKILL)
    time.sleep(3)
    cluster.start("storage", 2)
    print(f"attach exited with {process.wait(60)} and printed {cluster.read_log('attach')!r}")
    cluster.wait_until_healthy()
    differences = cluster.compare_files(contents)
    print(f"expected: all {len(contents)} files, because only server 3 is lost")
    print(f"got: {len(differences)} damaged files: {differences[:1]}")
    print("fsck:", cluster.run("fsck", check=False).stdout)
sys.exit(1 if differences else 0)
