"""A first attempt to move an etcd member to a mistyped address leaves a voting member that never starts.

After the address is corrected, `status` says healthy, but etcd has four members, and one failure stops the
metadata. --twice tries two wrong addresses. --control uses the correct address at once. The script runs in
its own network namespace.
"""
import os
import shutil
import signal
import subprocess
import sys
import time

from harness.configured_cluster import ConfiguredCluster

MISTYPED_HOSTS = ("192.0.2.7", "192.0.2.8")  # No interface of the namespace has them.


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(3):
            cluster.add_server([128])
        cluster.bootstrap()
        for kind in ("etcd", "metadata"):  # "For a new address" in docs/operations.md
            cluster.stop(f"{kind}-2")
            shutil.rmtree(cluster.directory / f"{kind}-2")
        for host in [] if "--control" in sys.argv else MISTYPED_HOSTS[: 2 if "--twice" in sys.argv else 1]:
            cluster.etcd_hosts[2] = cluster.metadata_hosts[2] = host
            cluster.write_config()
            print("the start with the mistyped address exits with", cluster.start_daemon("etcd-2").wait(60))
        cluster.etcd_hosts[2] = cluster.metadata_hosts[2] = f"{cluster.network}.4"
        cluster.write_config()
        cluster.start_daemon("etcd-2")
        cluster.start_daemon("metadata-2")
        for index in (0, 1):
            cluster.restart(f"metadata-{index}")
        status = cluster.run("status", "--wait", 40, check=False)
        print("after the procedure:\n" + status.stdout)
        cluster.run("mkdir", "/before", check=False)
        cluster.stop("etcd-0", signal.SIGKILL)
        time.sleep(5)
        result = cluster.run("mkdir", "/after", check=False)
        print("after SIGKILL of etcd member 0:\n" + cluster.run("status", check=False).stdout)
        cluster.start_daemon("etcd-0")
        recovery = cluster.run("status", "--wait", 40, check=False)
        print("after the restart of etcd member 0:\n" + recovery.stdout)
        print("expected: a healthy cluster survives the failure of one etcd member")
        print(
            f"got: status --wait exited with {status.returncode}; mkdir then exited with {result.returncode} "
            f"{result.stderr.strip()}"
        )
        return 1 if result.returncode != 0 or recovery.returncode != 0 else 0


if not os.environ.get("FAIRFS_TEST_IN_NAMESPACE"):
    os.environ["FAIRFS_TEST_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
sys.exit(main())
