"""If the last metadata host reboots during `metadata accept-loss`, a second run discards its etcd log.

--control omits the reboot.
"""
import shutil
import signal
import sys
import time

from cluster_support import create_cluster

with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    contents = {}
    for index in range(30):
        time.sleep(0.2)
        contents |= cluster.put_files(f"directory-{index}", 1, 1000)
    cluster.stop_all(signal.SIGKILL)
    for name in ("etcd-1", "etcd-2", "metadata-1", "metadata-2"):
        shutil.rmtree(cluster.directory / name)
    for kind in ("storage", "etcd", "metadata"):
        cluster.start_all(kind)
    time.sleep(2)
    if "--control" not in sys.argv:
        process = cluster.spawn("command", "metadata", "accept-loss")
        time.sleep(2)
        for kind in ("etcd", "metadata"):
            cluster.stop(kind, 0, signal.SIGKILL)
        time.sleep(10)
        for kind in ("etcd", "metadata"):
            cluster.start(kind, 0)
        print(f"the first run exited with {process.wait(130)}: {cluster.read_log('command').strip()}")
        time.sleep(5)
        print(cluster.run("status", check=False).stdout)
    if "--control" in sys.argv or process.returncode != 0:
        cluster.run("metadata", "accept-loss")
    cluster.wait_until_healthy()
    differences = cluster.compare_files(contents)
    print(f"expected: all {len(contents)} files, which the etcd log of host 0 has")
    print(f"got: {len(differences)} lost files: {differences[:2]}")
sys.exit(1 if differences else 0)
