"""After two metadata servers have got new addresses, the crash of the third stops all writes of new files.

The steps are those of "Replace a metadata server or an etcd member", which asks to restart storage servers
only before the last old address goes. --control restarts them earlier.
"""
import shutil
import signal
import subprocess
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB

OUTAGE_TIMEOUT_S = 20


def replace_host(cluster, index):
    for kind in ("metadata", "etcd"):
        cluster.stop(f"{kind}-{index}")
        shutil.rmtree(cluster.directory / f"{kind}-{index}")
    cluster.etcd_hosts[index] = cluster.metadata_hosts[index] = f"{cluster.network}.{index + 11}"
    cluster.write_config()
    cluster.start_daemon(f"etcd-{index}")
    cluster.start_daemon(f"metadata-{index}")
    for other_index in sorted({0, 1, 2} - {index}):
        cluster.restart(f"metadata-{other_index}")
    cluster.wait_until_healthy()


def get_leader_index(cluster):
    return [server["is_leader"] for server in cluster.get_status()["metadata_servers"]].index(True)


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(3):
            cluster.add_server([128])
        cluster.bootstrap()
        put_files(cluster, "data", 1, MIB)
        leader_index = get_leader_index(cluster)
        for index in sorted({0, 1, 2} - {leader_index}):
            replace_host(cluster, index)
        if "--control" in sys.argv:
            for index in range(3):
                cluster.restart(f"storage-{index}")
                cluster.wait_until_healthy()
        print(f"the leader was {leader_index} and is {get_leader_index(cluster)}")
        print(cluster.run("status").stdout)

        cluster.stop(f"metadata-{leader_index}", signal.SIGKILL)
        time.sleep(5)
        print("expected: a new client writes a file after the crash of one metadata server")
        try:
            cluster.run("put", cluster.config_path, "/new-file", timeout_s=OUTAGE_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            print(f"got: no answer in {OUTAGE_TIMEOUT_S} s")
            print(cluster.run("status", check=False).stdout)
            return 1
        print("got: the write has succeeded")
        return 0


sys.exit(main())
