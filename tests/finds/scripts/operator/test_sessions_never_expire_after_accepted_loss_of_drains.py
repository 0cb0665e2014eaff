"""N4, C9: no session expires after `metadata accept-loss` has lost the drains of most servers.

The drains are repeated, and `status` is healthy. --control keeps the surviving metadata host up during them.
"""
import shutil
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files
from harness.script import MIB
from harness.waiting import wait_until

DRAINED_SERVERS = (2, 3, 4)
TIMEOUT_S = 50


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(5):
            cluster.add_server([128])
        cluster.bootstrap()
        contents = put_files(cluster, "files", 4, 3 * MIB)
        time.sleep(6)
        if "--control" not in sys.argv:
            cluster.stop("metadata-0")
            cluster.stop("etcd-0")
        for index in DRAINED_SERVERS:
            cluster.run("disk", "drain", "--server", index)
            cluster.stop(f"storage-{index}")
        time.sleep(6)
        cluster.stop_all(signal.SIGKILL)
        for kind, index in (("etcd", 0), ("metadata", 0), ("storage", 0), ("storage", 1)):
            cluster.start_daemon(f"{kind}-{index}")
        wait_until(lambda: "accept-loss" in cluster.run("status", check=False).stdout)
        cluster.run("metadata", "accept-loss")
        for index in (1, 2):
            for kind in ("etcd", "metadata"):
                shutil.rmtree(cluster.directory / f"{kind}-{index}")
                cluster.start_daemon(f"{kind}-{index}")
        print(cluster.run("status", "--wait", 20, check=False).stdout)
        for index in DRAINED_SERVERS:
            result = cluster.run("disk", "drain", "--server", index, check=False)
            print(result.stdout, result.stderr, end="")
        cluster.wait_until_healthy()
        print("differences:", compare_files(cluster, contents))
        mount_path = cluster.directory / "mount"
        mount_path.mkdir()
        cluster.start_command("mount", "mount", mount_path, "--foreground")
        try:
            wait_until(mount_path.is_mount)
            file = open(mount_path / "new", "wb")
            assert cluster.get_status()["session_count"] != 0 and not file.closed
            cluster.stop("mount", signal.SIGKILL)
        finally:
            cluster.run("umount", "--force", mount_path, check=False)
        deadline = time.monotonic() + TIMEOUT_S
        while (status := cluster.get_status())["session_count"] != 0 and time.monotonic() < deadline:
            time.sleep(1)
        print(f"expected: session_count=0; got: {status['session_count']}, status {status['health']}")
        return int(status["session_count"] != 0)


sys.exit(main())
