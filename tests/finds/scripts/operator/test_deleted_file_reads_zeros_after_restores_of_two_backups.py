"""A deleted file reads as zeros if an older backup is restored first, the file is written, and then the newer
one.

With --control, nothing is written between the restores. With --drain, the write does not truncate the file,
and the tombstones are on drained disks instead.
"""
import errno
import os
import sys
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.script import MIB
from harness.waiting import wait_until
from restore_support import restore_backup

fairfs = import_fairfs()
is_drained = "--drain" in sys.argv
with ConfiguredCluster() as cluster:
    for _ in range(4):
        cluster.add_server([256])
    cluster.bootstrap()
    cluster.run("layout", "set", "/", "--servers", "0,1")
    with fairfs.Client(cluster.config_path) as client:
        for name, size in (("older", 1000), ("newer", 8 * MIB)):
            with client.open("/log", "a") as file:
                file.append(os.urandom(size))
            cluster.run("metadata", "backup", cluster.directory / name)
        client.unlink("/log")
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0)
    for index in range(2 if is_drained else 0):
        cluster.run("disk", "drain", "--server", index)
    restore_backup(cluster, cluster.directory / "older")
    time.sleep(3)
    if "--control" not in sys.argv:
        with fairfs.Client(cluster.config_path) as client, client.open(
            "/log", "a" if is_drained else "w"
        ) as file:
            file.append(b"a new line\n")
    restore_backup(cluster, cluster.directory / "newer")
    with fairfs.Client(cluster.config_path) as client, client.open("/log", "r") as file:
        try:
            data = file.read_at(MIB, 7 * MIB)
            outcome = f"{len(data)} bytes, of which {data.count(0)} are zeros"
        except OSError as error:
            outcome = errno.errorcode[error.errno]
    print(f"expected EIO, got {outcome}")
sys.exit(outcome != "EIO")
