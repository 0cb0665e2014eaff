"""After a restore, `find --damaged` lists an intact file, even once every byte is overwritten and migrated.

The file is rewritten with O_TRUNC after the backup. --control overwrites it without a truncation.
"""
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from linked_cluster import MANUAL_MIGRATION, LinkedCluster

enter_private_namespaces()
SIZE = MIB

with LinkedCluster(4, extra_config=MANUAL_MIGRATION) as cluster:

    def rewrite_file(mode: str, seed: int) -> None:
        with cluster.connect_client(timeout_s=30) as client, client.open("/file", mode) as file:
            file.write_at(0, make_data(seed, SIZE))

    rewrite_file("w", 0)
    cluster.run("metadata", "backup", cluster.backup_path)
    rewrite_file("r+" if IS_CONTROL else "w", 1)
    cluster.restore_metadata()
    cluster.check_contents("/file", make_data(1, SIZE))
    cluster.wait_until_healthy()
    cluster.log_command("find", "/", "--damaged")
    rewrite_file("r+", 2)
    cluster.run("migrate", "/file")
    cluster.check_contents("/file", make_data(2, SIZE))
    cluster.run("fsck")
    output = cluster.run("find", "/", "--damaged").stdout
    exit_with_comparison("no damaged file", repr(output), output)
