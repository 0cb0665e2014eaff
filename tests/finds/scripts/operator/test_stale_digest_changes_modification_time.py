"""A file that was empty in a restored backup keeps that digest, so a later restore without digests changes
its time.

With --control, the file is created after the first restore.
"""
import os
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from restore_support import restore_backup

EXPECTED_TIME_S = 1_500_000_000
with ConfiguredCluster() as cluster:
    for _ in range(2):
        cluster.add_server([128])
    cluster.bootstrap()
    backup_path = cluster.directory / "backup"
    with cluster.use_mount() as root:
        (root / ("other" if "--control" in sys.argv else "file")).touch()
        os.mknod(root / ("other-node" if "--control" in sys.argv else "node"))
    cluster.run("metadata", "backup", backup_path)
    restore_backup(cluster, backup_path)
    time.sleep(3)
    with cluster.use_mount() as root:
        for name in ("file", "node"):
            with open(root / name, "ab") as file:
                file.write(b"data")
            os.utime(root / name, (EXPECTED_TIME_S, EXPECTED_TIME_S))
    for index in range(2):
        cluster.stop(f"storage-{index}")
    cluster.run("metadata", "backup", backup_path)
    restore_backup(cluster, backup_path)
    with cluster.use_mount() as root:
        assert [(root / name).read_bytes() for name in ("file", "node")] == [b"data"] * 2
        actual = [int((root / name).stat().st_mtime) for name in ("file", "node")]
    print(f"expected the modification time {EXPECTED_TIME_S}, got {actual}")
sys.exit(actual != [EXPECTED_TIME_S] * 2)
