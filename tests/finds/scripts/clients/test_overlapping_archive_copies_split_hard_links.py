"""Two simultaneous `--archive` copies of a tree with hard links fail, or split the links (OTHER604).

--control runs them one after the other.
"""
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison, log_event

with LocalCluster(server_count=3, disk_size="512MiB") as cluster, cluster.connect_client() as client:
    (source := cluster.directory / "output").mkdir()
    for index in range(100):
        (source / f"{index}.0").write_bytes(b"x" * (1000 + index))
        for link_index in (1, 2):
            os.link(source / f"{index}.0", source / f"{index}.{link_index}")
    failure_count = split_count = 0
    for round_index in range(4):
        cluster.run("mkdir", destination := f"/results{round_index}")
        processes = []
        for name in (f"first{round_index}", f"second{round_index}"):
            arguments = ["put", "-r", "--archive", f"{source}/.", destination]
            processes.append(cluster.start_command(name, *arguments))
            if IS_CONTROL:
                processes[-1].wait(60)
        exit_statuses = [process.wait(60) for process in processes]
        entries = client.list_directory(destination)
        inode_count = len({attributes.inode for attributes in entries.values()})
        log_event(f"exit statuses {exit_statuses}, {len(entries)} names, {inode_count} inodes")
        for name in (f"first{round_index}", f"second{round_index}"):
            print("   ", cluster.read_log(name).splitlines()[0])
        failure_count += any(exit_statuses)
        split_count += inode_count != 100
    exit_with_comparison(
        "0 rounds fail, 0 split links",
        f"{failure_count} rounds fail, {split_count} split links",
        failure_count or split_count,
    )
