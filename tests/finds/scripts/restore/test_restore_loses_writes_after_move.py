"""A restore loses the writes that followed a move of their segment since the backup (LOSS724).

Two of eight servers fill up, so the unwritten units of a file move. With --control, no server fills up.
"""
import contextlib

from harness.script import IS_CONTROL, MIB, exit_with_verdict, make_data, report_difference
from harness.waiting import wait_until
from operated_cluster import OperatedCluster

DATA = make_data(0, 50 * MIB)
BACKUP_SIZE = 2 * MIB

with OperatedCluster() as cluster:
    for _ in range(8):
        cluster.add_server([128])
    cluster.bootstrap()
    cluster.run("mkdir", "/narrow")
    cluster.run("layout", "set", "/narrow", "--servers", "0,1")
    with cluster.connect_client(timeout_s=60) as client, client.open("/wide", "w") as file:
        file.write(DATA[:BACKUP_SIZE])
        file.truncate(len(DATA))
        cluster.run("metadata", "backup", cluster.backup_path)
        with client.open("/narrow/filler", "w") as filler, contextlib.suppress(OSError):
            for _ in range(0 if IS_CONTROL else 128):
                filler.write(DATA[:MIB])
        file.write(DATA[BACKUP_SIZE:])
        client.unlink("/narrow/filler")
    wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0, 60, 0.5)
    cluster.start_restore()
    cluster.attach_disks()
    with cluster.connect_client(timeout_s=60) as client, client.open("/wide", "r") as file:
        assert file.read_at(0, BACKUP_SIZE) == DATA[:BACKUP_SIZE], "the data of the backup has changed"
    exit_with_verdict(report_difference("unreadable files", {}, cluster.list_bad_files({"/wide": DATA})))
