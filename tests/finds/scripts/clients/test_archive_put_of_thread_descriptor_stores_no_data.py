"""`COMMAND | fairfs put --archive /proc/thread-self/fd/0 PATH` exits with 0 and stores a FIFO.

--control names /dev/stdin.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison

with LocalCluster(server_count=2, disk_size="256MiB", options=["--etcd-members", 1]) as cluster:
    source = "/dev/stdin" if IS_CONTROL else "/proc/thread-self/fd/0"
    result = cluster.run("put", "--archive", source, "/backup.tar", input="data", check=False)
    exit_with_comparison("an error about a stream", result.stderr, "read the stream" not in result.stderr)
