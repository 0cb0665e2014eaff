"""After a restore, the removal of a file that had grown since the backup makes `fsck` report differing
copies.

With --control, the files do not grow after the backup.
"""
import os
import sys
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB
from harness.waiting import wait_until
from restore_support import restore_backup

fairfs = import_fairfs()
with ConfiguredCluster() as cluster:
    for _ in range(5):
        cluster.add_server([128])
    cluster.bootstrap()
    contents = put_files(cluster, "files", 4, 1000)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    if "--control" not in sys.argv:
        with fairfs.Client(cluster.config_path) as client:
            for path in contents:
                with client.open(path, "r+") as file:
                    file.write_at(0, os.urandom(8 * MIB))
    restore_backup(cluster, cluster.directory / "backup")
    cluster.wait_until_healthy()
    time.sleep(7)  # The later segments are emptied after 5 s.
    cluster.run("fsck")
    cluster.run("rm", "-r", "/files")
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0)
    result = cluster.run("fsck", check=False)
    print(f"expected exit code 0, got {result.returncode}:", *result.stdout.splitlines()[-2:], sep="\n")
sys.exit(result.returncode)
