"""`metadata accept-loss` starts the etcd log of a host that missed a restore, and that member never rejoins.

It depends on the order of two random log ids, so the script repeats. With --control, that host is empty.
"""
import shutil
import signal
import sys
import time

from cluster_support import create_cluster

KINDS = ("etcd", "metadata")


def run_attempt(cluster):
    """Return whether the bug has shown."""
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    cluster.put_files("files", 3, 1000)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    time.sleep(6)
    cluster.stop_all(signal.SIGKILL)
    for index in range(3 if "--control" in sys.argv else 2):
        for kind in KINDS:
            shutil.rmtree(cluster.directory / f"{kind}-{index}")
    for index in (0, 1):
        (cluster.directory / f"etcd-{index}.bootstrap").write_text("token\n")
        cluster.start("etcd", index)
    cluster.run("metadata", "restore", cluster.directory / "backup")
    for index in (0, 1):
        cluster.start("metadata", index)
    cluster.start_all("storage")
    cluster.run("metadata", "attach")
    time.sleep(2)
    cluster.stop_all(signal.SIGKILL)
    for kind in KINDS:
        cluster.start(kind, 0)
        cluster.start(kind, 2)
    cluster.start_all("storage")
    time.sleep(3)
    cluster.run("metadata", "accept-loss")
    cluster.stop("metadata", 2)
    shutil.rmtree(cluster.directory / "metadata-2")
    cluster.start("metadata", 2)
    for kind in KINDS:
        cluster.start(kind, 1)
    result = cluster.run("status", "--wait", 30, check=False)
    print(f"expected: healthy\ngot: {result.stdout}")
    return result.returncode != 0


for attempt in range(2 if "--control" in sys.argv else 12):
    with create_cluster() as cluster:
        if run_attempt(cluster):
            sys.exit(1)
