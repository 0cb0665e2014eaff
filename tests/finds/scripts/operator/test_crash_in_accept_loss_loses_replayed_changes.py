"""A crash of the metadata server while `accept-loss` rewrites its store loses changes that etcd had.

--control omits the crash.
"""
import shutil
import signal
import sys
import time

from cluster_support import create_cluster

with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([512])
    cluster.bootstrap()
    cluster.put_files("earlier", 20000, 0)  # The duration of the rewrite grows with the file count.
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
    process = cluster.spawn("command", "metadata", "accept-loss")
    if "--control" not in sys.argv:
        deadline = time.monotonic() + 30
        while "the log restarts" not in cluster.read_log("metadata-0") and time.monotonic() < deadline:
            time.sleep(0.002)
        cluster.restart("metadata", 0, signal.SIGKILL)
    print(f"accept-loss exited with {process.wait(180)}: {cluster.read_log('command').strip()}")
    if process.returncode != 0:
        cluster.run("metadata", "accept-loss")
    cluster.wait_until_healthy()
    differences = cluster.compare_files(contents)
    print(f"expected: all {len(contents)} files, which the etcd log of host 0 has")
    print(f"got: {len(differences)} lost files: {differences[:2]}")
sys.exit(1 if differences else 0)
