"""After `disk accept-loss`, an open for writing truncates the objects, and a restore then damages the file.

No file changes after the backup. Each is only opened for writing and closed. --control opens them for
reading. With --old-copy, server 5 returns with a longer version of each file, which the open must remove.
"""
import sys

from harness.script import IS_CONTROL, MIB, exit_with_verdict, make_data, report_difference
from loss_support import bootstrap_cluster, replace_drives, stop_until_repaired
from operated_cluster import OperatedCluster

HAS_OLD_COPY = "--old-copy" in sys.argv
DATA = make_data(0, 2 * MIB)
CONTENTS = {"/dense": 4 * DATA, "/sparse": DATA + bytes(4 * MIB) + DATA, "/extended": DATA + bytes(6 * MIB)}

with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    cluster.write_files(dict.fromkeys(CONTENTS, 8 * DATA if HAS_OLD_COPY else b"first version"))
    if HAS_OLD_COPY:
        stop_until_repaired(cluster, "storage-5")
    cluster.write_files({"/dense": 4 * DATA, "/sparse": DATA, "/extended": DATA})
    with cluster.connect_client(timeout_s=60) as client:
        with client.open("/sparse", "r+") as file:
            file.write_at(6 * MIB, DATA)
        with client.open("/extended", "r+") as file:
            file.truncate(8 * MIB)
    cluster.run("migrate", "/")
    replace_drives(cluster, ["storage-3", "storage-4", *([] if HAS_OLD_COPY else ["storage-5"])])
    cluster.run("metadata", "backup", cluster.backup_path)
    assert not cluster.list_bad_files(CONTENTS), "the accepted loss has damaged a file"
    with cluster.connect_client(timeout_s=60) as client:
        for path in CONTENTS:
            client.open(path, "r" if IS_CONTROL else "r+").close()
    cluster.start_restore()
    cluster.attach_disks()
    exit_with_verdict(
        report_difference("unreadable files", {}, cluster.list_bad_files(CONTENTS))
        | report_difference("find --damaged", "", cluster.try_run("find", "/", "--damaged")[1])
    )
