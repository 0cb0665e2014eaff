"""After a power loss that leaves one host dead, etcd never starts if drained servers remain in the cluster
file.

With --control, the two drained servers never existed; the same three servers hold the data.
"""
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB

with ConfiguredCluster() as cluster:
    server_count = 3 if "--control" in sys.argv else 5
    for _ in range(server_count):
        cluster.add_server([128])
    cluster.bootstrap()
    put_files(cluster, "files", 4, MIB)
    for index in range(3, server_count):
        cluster.run("disk", "drain", "--server", index)
        cluster.stop(f"storage-{index}")
    cluster.wait_until_healthy()
    cluster.stop_all(signal.SIGKILL)
    for kind in ("etcd", "metadata", "storage"):
        for index in (0, 1):
            cluster.start_daemon(f"{kind}-{index}")
    start_time = time.monotonic()
    while (result := cluster.run("ls", "/", check=False)).returncode != 0:
        if time.monotonic() > start_time + 75:
            break
    print(
        f"expected `ls /` to succeed after about 10 s; got exit code {result.returncode} "
        f"after {time.monotonic() - start_time:.0f} s"
    )
    if result.returncode != 0:
        print("\n".join(cluster.get_status()["problems"]))
sys.exit(1 if result.returncode != 0 else 0)
