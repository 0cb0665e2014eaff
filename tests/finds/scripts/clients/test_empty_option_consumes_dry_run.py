"""`purge PATH --job=$JOB --dry-run ...` removes the files if $JOB is empty.

--control gives the job a name.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference

with LocalCluster(disk_size="256MiB") as cluster:
    client = cluster.connect_client()
    client.make_directory("/scratch")
    with client.open("/scratch/result", "w") as file:
        file.write(b"data")
    job_option = "--job=cleanup" if IS_CONTROL else "--job="
    print(cluster.try_run("purge", "/scratch", job_option, "--dry-run", "--max-size", "1MiB"))
    print(cluster.try_run("trash", "list", "/scratch"))
    exit_with_verdict(report_difference("/scratch", ["result"], list(client.list_directory("/scratch"))))
