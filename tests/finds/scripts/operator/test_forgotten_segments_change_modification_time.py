"""A backup's digest includes objects that no layout names, so a restore changes the time of an unchanged
file.

With --control, the files do not grow after the first backup. With --late, the second backup waits 45 s.
"""
import os
import sys
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB
from restore_support import restore_backup

fairfs = import_fairfs()


def read_states(cluster, paths):
    """Return the contents and the modification time of each of `paths`."""
    states = []
    with fairfs.Client(cluster.config_path) as client:
        for path in paths:
            with client.open(path, "r") as file:
                states.append((file.read(), client.stat(path).modification_time_ns))
    return states


with ConfiguredCluster() as cluster:
    for _ in range(4):
        cluster.add_server([256])
    cluster.bootstrap()
    backup_path = cluster.directory / "backup"
    paths = list(put_files(cluster, "files", 4, 1000))
    cluster.run("metadata", "backup", backup_path)
    with fairfs.Client(cluster.config_path) as client:
        for path in paths:
            with client.open(path, "r+") as file:
                file.write_at(0, os.urandom(1000 if "--control" in sys.argv else 8 * MIB))
    restore_backup(cluster, backup_path)
    cluster.wait_until_healthy()
    time.sleep(45 if "--late" in sys.argv else 0)
    expected = read_states(cluster, paths)
    cluster.run("metadata", "backup", backup_path)
    time.sleep(3)
    restore_backup(cluster, backup_path)
    actual = read_states(cluster, paths)
    assert [data for data, _ in actual] == [data for data, _ in expected]
    changed_count = sum(before != after for before, after in zip(expected, actual))
    print(f"expected no new modification time, got {changed_count} of {len(paths)}")
sys.exit(changed_count != 0)
