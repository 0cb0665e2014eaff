"""N8, N11: after `metadata accept-loss`, etcd loses its quorum if the second member dies as it joins.

That member is killed when it logs its addition, and restarted at once with the third. --control kills it
5 s later.
"""
import signal
import sys
import time

from cluster_support import MIB, create_cluster, wait_until

TIMEOUT_S = 45


def main():
    with create_cluster() as cluster:
        for _ in range(2):
            cluster.add_server([128])
        cluster.bootstrap()
        contents = cluster.put_files("files", 2, MIB)
        time.sleep(6)  # The metadata servers flush their directories every 5 s.
        cluster.stop_all(signal.SIGKILL)
        for kind, index in (("etcd", 0), ("metadata", 0), ("storage", 0), ("storage", 1)):
            cluster.start(kind, index)
        wait_until(lambda: "accept-loss" in cluster.run("status", check=False).stdout)
        cluster.run("metadata", "accept-loss")
        log_length = len(cluster.read_log("etcd-1"))
        cluster.start("etcd", 1)
        deadline = time.monotonic() + TIMEOUT_S
        while "rejoins with a new id" not in cluster.read_log("etcd-1")[log_length:]:
            assert time.monotonic() < deadline, "etcd member 1 was not added"
            time.sleep(0.002)
        if "--control" in sys.argv:
            time.sleep(5)
        cluster.restart("etcd", 1, signal.SIGKILL)
        for kind, index in (("etcd", 2), ("metadata", 1), ("metadata", 2)):
            cluster.start(kind, index)
        result = cluster.run("status", "--wait", TIMEOUT_S, check=False)
        print(result.stdout, result.stderr)
        if result.returncode != 0:
            for kind, index in (("storage", 0), ("storage", 1), ("etcd", 0)):
                cluster.restart(kind, index)
            time.sleep(10)
            recovery = cluster.run("metadata", "accept-loss", check=False)
            print("second accept-loss after restarts:", recovery.returncode, recovery.stderr)
            print(cluster.run("status", "--wait", 30, check=False).stdout)
        else:
            print("differences:", cluster.compare_files(contents))
        print(f"expected: healthy within {TIMEOUT_S} s; got: exit status {result.returncode}")
        return int(result.returncode != 0)


sys.exit(main())
