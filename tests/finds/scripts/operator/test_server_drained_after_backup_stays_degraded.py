"""A server that was added and drained after the backup keeps the restored cluster degraded.

With --control, it is added before the backup.
"""
import sys

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from restore_support import restore_backup

with ConfiguredCluster() as cluster:
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    put_files(cluster, "files", 4, 1000)
    backup_path = cluster.directory / "backup"
    cluster.run("metadata", "backup", backup_path)
    index = cluster.add_server([128])
    cluster.write_config()
    cluster.start_daemon(f"storage-{index}")
    cluster.wait_until_healthy()
    if "--control" in sys.argv:
        cluster.run("metadata", "backup", backup_path)
    cluster.run("disk", "drain", "--server", index)
    cluster.stop(f"storage-{index}")
    cluster.wait_until_healthy()
    restore_backup(cluster, backup_path, f"--drained-server={index}", stopped_servers=[index])
    result = cluster.run("status", "--wait", 15, check=False)
    print("expected healthy, got", result.stdout.splitlines()[:2])
sys.exit(result.returncode)
