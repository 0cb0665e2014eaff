"""`status` says healthy, and checks no etcd member at all, once the cluster file lists more members than the
servers know.

Two entries are appended and not started, and a running member is killed. --control appends none.
"""
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(3):
            cluster.add_server([128])
        cluster.bootstrap()
        if "--control" not in sys.argv:
            cluster.etcd_hosts += [f"{cluster.network}.4", f"{cluster.network}.5"]
            cluster.write_config()
        cluster.stop("etcd-2", signal.SIGKILL)
        time.sleep(4)
        status = cluster.get_status()
        print("expected: health is degraded, and the problems name each etcd member that is down")
        print(
            f"got: health {status['health']}, {len(status['problems'])} problems, warnings"
            f" {status['warnings']}"
        )
        return 1 if status["health"] == "healthy" else 0


sys.exit(main())
