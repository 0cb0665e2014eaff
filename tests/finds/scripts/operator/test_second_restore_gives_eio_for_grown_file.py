"""A rewritten file gives EIO for its true holes after a second restore, if it had grown before its deletion.

With --control, the file does not grow between the first backup and its deletion.
"""
import os
import sys
import time

from cluster_support import MIB, create_cluster, import_fairfs

fairfs = import_fairfs()


def restore_backup(cluster):
    cluster.erase_metadata()
    cluster.run("metadata", "restore", cluster.directory / "backup")
    cluster.start_all("metadata")
    cluster.start_all("storage")
    cluster.run("metadata", "attach")
    cluster.wait_until_healthy()


with create_cluster() as cluster:
    for _ in range(4):
        cluster.add_server([96])
    cluster.bootstrap()
    cluster.put_files("files", 1, 1000)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    if "--control" not in sys.argv:
        with fairfs.Client(cluster.config_path) as client, client.open("/files/0", "r+") as file:
            file.write_at(0, os.urandom(12 * MIB))
    cluster.run("rm", "/files/0")
    time.sleep(3)
    restore_backup(cluster)
    with fairfs.Client(cluster.config_path) as client, client.open("/files/0", "w") as file:
        file.write_at(12 * MIB, b"end")
    contents = {"/files/0": bytes(12 * MIB) + b"end"}
    assert not cluster.compare_files(contents), "the file is wrong before the second restore"
    cluster.run("metadata", "backup", cluster.directory / "backup")
    restore_backup(cluster)
    differences = cluster.compare_files(contents)
    print(f"expected the file as it was at the second backup, got: {differences or 'that'}")
sys.exit(1 if differences else 0)
