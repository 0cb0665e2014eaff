"""`purge /scratch/link/` follows the symlink, and removes files outside /scratch.

A shell's `*/` and its completion produce such paths. --control omits the trailing slash.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference

with LocalCluster(disk_size="256MiB") as cluster:
    client = cluster.connect_client()
    for path in ("/scratch", "/archive"):
        client.make_directory(path)
    with client.open("/archive/result", "w") as file:
        file.write(b"data")
    client.set_attributes("/archive/result", modification_time_ns=10**18)
    client.make_symlink("../archive", "/scratch/link")
    path = "/scratch/link" if IS_CONTROL else "/scratch/link/"
    print(cluster.try_run("purge", path, "--unmodified-for", "30d"))
    exit_with_verdict(report_difference("/archive", ["result"], list(client.list_directory("/archive"))))
