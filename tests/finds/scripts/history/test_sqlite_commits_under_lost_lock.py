"""SQLite commits under a lock that its expired session has lost, and erases another node's committed rows.

Node c0 reads in a transaction and is partitioned for 26 s, during which node c1 commits. The next lock call
of c0, for another byte range, clears the handle's lost-lock error. With --control the partition lasts 8 s.
"""
import sqlite3
import sys
import time

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces


def connect_database(mount, timeout_s):
    return sqlite3.connect(mount / "runs.db", timeout=timeout_s, isolation_level=None)


def commit_row(connection, name, committed_names):
    try:
        connection.execute("INSERT INTO runs VALUES (?)", [name])
        if connection.in_transaction:
            connection.execute("COMMIT")
        committed_names.append(name)
    except sqlite3.Error as error:
        print(f"the commit of row {name!r} failed: {error}")


def main():
    enter_private_namespaces()
    partition_s = 8 if "--control" in sys.argv else 26
    committed_names = []
    with NamespaceCluster(storage_count=3, client_count=2) as cluster:
        mounts = [cluster.start_mount(node) for node in cluster.client_nodes]
        first, second = connect_database(mounts[0], 5), connect_database(mounts[1], 1)
        first.execute("CREATE TABLE runs (name TEXT)")
        commit_row(first, "initial", committed_names)
        first.execute("BEGIN")
        first.execute("SELECT * FROM runs").fetchall()
        cluster.cut_links(["c0"], cluster.nodes)
        time.sleep(partition_s)
        commit_row(second, "second node", committed_names)
        cluster.restore_links()
        time.sleep(8)
        commit_row(first, "first node", committed_names)
        first.close()
        second.close()
        reader = connect_database(mounts[1], 5)
        names = [row[0] for row in reader.execute("SELECT name FROM runs")]
        reader.close()
    print(f"expected the committed rows {committed_names}; got {names}")
    return 0 if sorted(names) == sorted(committed_names) else 1


if __name__ == "__main__":
    sys.exit(main())
