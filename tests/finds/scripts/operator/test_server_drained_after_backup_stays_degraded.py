"""A server that was added and drained after the backup keeps the restored cluster degraded.

With --control, it is added before the backup.
"""
import sys

from cluster_support import create_cluster
from restore_support import restore_backup

with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    cluster.put_files("files", 4, 1000)
    backup_path = cluster.directory / "backup"
    cluster.run("metadata", "backup", backup_path)
    index = cluster.add_server([128])
    cluster.write_config()
    cluster.start("storage", index)
    cluster.wait_until_healthy()
    if "--control" in sys.argv:
        cluster.run("metadata", "backup", backup_path)
    cluster.run("disk", "drain", "--server", index)
    cluster.stop("storage", index)
    cluster.wait_until_healthy()
    restore_backup(cluster, backup_path, f"--drained-server={index}", stopped_servers=[index])
    result = cluster.run("status", "--wait", 15, check=False)
    print("expected healthy, got", result.stdout.splitlines()[:2])
sys.exit(result.returncode)
