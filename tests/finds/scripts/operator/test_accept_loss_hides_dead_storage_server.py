"""After `metadata accept-loss`, `status` says healthy although a storage server that nobody has drained is
down.

With --control, all metadata hosts return after the power loss, so no loss is accepted.
"""
import signal
import sys
import time

from cluster_support import MIB, create_cluster, wait_until

with create_cluster() as cluster:
    for _ in range(4):
        cluster.add_server([128])
    cluster.bootstrap()
    cluster.put_files("files", 4, 3 * MIB)
    cluster.stop("storage", 3, signal.SIGKILL)
    time.sleep(3)
    wait_until(lambda: (groups := cluster.get_status()["groups"])["healthy"] == sum(groups.values()))
    cluster.stop_all(signal.SIGKILL)
    for kind, index in [("etcd", 0), ("metadata", 0), ("storage", 0), ("storage", 1), ("storage", 2)]:
        cluster.start(kind, index)
    if "--control" not in sys.argv:
        wait_until(lambda: cluster.run("metadata", "accept-loss", check=False).returncode == 0)
    for index in (1, 2):
        cluster.start("etcd", index)
        cluster.start("metadata", index)
    output = cluster.run("status", "--wait", 30, check=False).stdout
    print(f"expected a problem that names storage server 3, got:\n{output}")
sys.exit(0 if "storage server 3" in output else 1)
