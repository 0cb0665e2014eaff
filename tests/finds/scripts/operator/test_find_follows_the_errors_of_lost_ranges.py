"""After a restore, `find --damaged` lists a file exactly as long as a read of it fails.

The file is truncated after the backup, and then overwritten in steps, with migrations in between.
"""
import errno

from harness.namespace_cluster import enter_private_namespaces
from harness.script import MIB, exit_with_comparison, make_data
from linked_cluster import MANUAL_MIGRATION, LinkedCluster

enter_private_namespaces()
DATA = make_data(0, 6 * MIB + 1000)
KEPT_SIZE, LAST_HOLE = MIB + 5000, 3 * MIB + 77

with LinkedCluster(4, extra_config=MANUAL_MIGRATION) as cluster:
    unreadable, listed = [], []

    def record_state() -> None:
        with cluster.connect_client(timeout_s=30) as client, client.open("/file") as file:
            listed.append("/file" in cluster.run("find", "/", "--damaged").stdout)
            try:
                assert file.read_at(0, len(DATA)) == DATA
                unreadable.append(False)
            except OSError as error:
                assert error.errno == errno.EIO, error
                unreadable.append(True)

    cluster.write_files({"/file": DATA})
    cluster.run("metadata", "backup", cluster.backup_path)
    with cluster.connect_client(timeout_s=30) as client, client.open("/file", "r+") as file:
        file.truncate(KEPT_SIZE)
    cluster.restore_metadata()
    cluster.wait_until_healthy()
    record_state()
    for begin, end in [(KEPT_SIZE, LAST_HOLE), (LAST_HOLE + 1, len(DATA)), (LAST_HOLE, LAST_HOLE + 1)]:
        with cluster.connect_client(timeout_s=30) as client, client.open("/file", "r+") as file:
            file.write_at(begin, DATA[begin:end])
            record_state()
        record_state()
        cluster.run("migrate", "/file")
        record_state()
    assert unreadable == [True] * 7 + [False] * 3, unreadable
    exit_with_comparison(unreadable, listed, listed != unreadable)
