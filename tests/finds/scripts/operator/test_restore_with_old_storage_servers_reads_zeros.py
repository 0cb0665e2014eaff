"""After a restore in the middle of an upgrade, a file that was truncated since the backup reads as zeros for
good.

The metadata servers run this release, and the storage servers still run 0.2.0 ($FAIRFS_OLD_BUILD). With
--control, the storage servers start with this release at the restore.
"""
import errno
import os
import sys
import time

from cluster_support import MIB, create_cluster, import_fairfs, wait_until

fairfs = import_fairfs()
OLD_BINARY = f"{os.environ['FAIRFS_OLD_BUILD']}/bin/fairfs"


def classify_file(client, path, expected):
    start_time = time.monotonic()
    try:
        with client.open(path, "r") as file:
            data = file.read()
    except OSError as error:
        print(f"  after {time.monotonic() - start_time:.0f} s: {error}")
        return errno.errorcode[error.errno]
    return {expected: "intact", bytes(len(expected)): "ZEROS"}.get(data, "OTHER")


def classify_files(cluster, contents):
    with fairfs.Client(cluster.config_path, timeout_s=20) as client:
        return {path: classify_file(client, path, expected) for path, expected in contents.items()}


with create_cluster() as cluster:
    new_binary, cluster.binary = cluster.binary, OLD_BINARY
    for _ in range(3):
        cluster.add_server([96])
    cluster.bootstrap()
    contents = {}
    for name in ("kept", "deleted", "truncated"):
        contents |= cluster.put_files(name, 1, 3 * MIB)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    with fairfs.Client(cluster.config_path) as client:
        client.unlink("/deleted/0")
        client.open("/truncated/0", "w").close()
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0)
    cluster.binary = new_binary
    cluster.erase_metadata()
    cluster.run("metadata", "restore", cluster.directory / "backup")
    cluster.start_all("metadata")
    for index in range(3):
        cluster.start("storage", index, binary=new_binary if "--control" in sys.argv else OLD_BINARY)
    cluster.run("metadata", "attach")
    cluster.wait_until_healthy()
    first_outcomes = classify_files(cluster, contents)
    print(f"after the restore: expected EIO or intact, got {first_outcomes}")
    for index in range(3):
        cluster.restart("storage", index)
        time.sleep(1)
        cluster.wait_until_healthy()
    second_outcomes = classify_files(cluster, contents)
    print(f"after the upgrade: expected EIO or intact, got {second_outcomes}")
sys.exit(0 if {*first_outcomes.values(), *second_outcomes.values()} <= {"EIO", "intact"} else 1)
