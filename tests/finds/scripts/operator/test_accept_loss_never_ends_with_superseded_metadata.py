"""With an empty etcd, `metadata accept-loss` fails if the last metadata directory missed a restore.

--control omits the restore.
"""
import shutil
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files

KINDS = ("etcd", "metadata")


def erase_hosts(cluster, indexes):
    for index in indexes:
        for kind in KINDS:
            cluster.stop(f"{kind}-{index}", signal.SIGKILL)
            shutil.rmtree(cluster.directory / f"{kind}-{index}")


with ConfiguredCluster() as cluster:
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    contents = put_files(cluster, "files", 5, 1000)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    time.sleep(7)  # The metadata servers flush every 5 s.
    for kind in KINDS:
        cluster.stop(f"{kind}-2")
    shutil.rmtree(cluster.directory / "etcd-2")
    if "--control" not in sys.argv:
        erase_hosts(cluster, (0, 1))
        for index in (0, 1):
            (cluster.directory / f"etcd-{index}.bootstrap").write_text("token\n")
            cluster.start_daemon(f"etcd-{index}")
        cluster.run("metadata", "restore", cluster.directory / "backup")
        for index in (0, 1):
            cluster.start_daemon(f"metadata-{index}")
        cluster.run("metadata", "attach")
        assert not compare_files(cluster, contents)
    cluster.stop_all(signal.SIGKILL)
    erase_hosts(cluster, (0, 1))
    for kind in ("storage", *KINDS):
        cluster.start_all(kind)
    time.sleep(8)
    print(cluster.run("status", check=False).stdout)
    result = cluster.run("metadata", "accept-loss", check=False, timeout_s=200)
    print("expected: exit status 0 and all files, from the metadata directory of host 2")
    print(f"got: exit status {result.returncode} {result.stderr}")
    differences = compare_files(cluster, contents) if result.returncode == 0 else list(contents)
    print(f"{len(differences)} unreadable files")
sys.exit(1 if differences else 0)
