"""A file that is written during a rolling upgrade reads as zeros after its deletion and a restore.

It is created under a leader of this release, which crashes, and closed under a leader of 0.2.0
($FAIRFS_OLD_BUILD). The upgrade finishes before the backup. With --control, the first leader does not crash.
"""
import os
import signal
import sys

from cluster_support import MIB, create_cluster, import_fairfs, wait_until
from restore_support import restore_backup

fairfs = import_fairfs()
OLD_BINARY = f"{os.environ['FAIRFS_OLD_BUILD']}/bin/fairfs"


def find_leader_index(cluster):
    return [server["is_leader"] for server in cluster.get_status()["metadata_servers"]].index(True)


def restart_leader_until(cluster, condition):
    for _ in range(20):
        if condition(index := find_leader_index(cluster)):
            return
        binary = cluster.processes[f"metadata-{index}"].args[0]
        cluster.stop("metadata", index, signal.SIGKILL)
        cluster.run("ls", "/")
        cluster.start("metadata", index, binary=binary)
        cluster.wait_until_healthy()
    raise TimeoutError("20 elections gave no leader that satisfies the condition")


with create_cluster() as cluster:
    new_binary, cluster.binary = cluster.binary, OLD_BINARY
    for _ in range(3):
        cluster.add_server([96])
    cluster.bootstrap()
    cluster.binary = new_binary
    cluster.restart("metadata", 0)
    cluster.wait_until_healthy()
    restart_leader_until(cluster, lambda index: index == 0)
    contents = {"/file": os.urandom(3 * MIB)}
    with fairfs.Client(cluster.config_path) as client, client.open("/file", "w") as file:
        file.write(contents["/file"])
        if "--control" not in sys.argv:
            restart_leader_until(cluster, lambda index: index != 0)
    for kind in ("etcd", "metadata", "storage"):
        for index in range(3):
            cluster.restart(kind, index)
            cluster.wait_until_healthy()
    assert not cluster.compare_files(contents)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    cluster.run("rm", "/file")
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0)
    restore_backup(cluster, cluster.directory / "backup")
    cluster.wait_until_healthy()
    differences = cluster.compare_files(contents)
    print(f"expected an error, got {differences}")
sys.exit(1 if any("no error" in difference for difference in differences) else 0)
