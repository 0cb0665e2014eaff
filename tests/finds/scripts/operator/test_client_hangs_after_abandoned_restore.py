"""A client that tries a read during a restore which is then abandoned can never read or write again.

With --control, the client sends no storage request during the restore.
"""
import os
import shutil
import signal
import sys
import time

from cluster_support import create_cluster, import_fairfs

fairfs = import_fairfs()


def read_file(client, path):
    """Return None after a successful read, or else the error."""
    try:
        with client.open(path) as file:
            file.read_at(0, 10)
    except OSError as error:
        return error


with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([64])
    cluster.bootstrap()
    contents = cluster.put_files("files", 4, 1000)
    client = fairfs.Client(cluster.config_path, timeout_s=5)
    assert read_file(client, "/files/0") is None
    cluster.run("metadata", "backup", cluster.directory / "backup")
    cluster.stop_all(signal.SIGKILL)
    paths = [cluster.directory / f"{kind}-{index}" for kind in ("etcd", "metadata") for index in range(3)]
    for path in paths:
        path.rename(f"{path}.original")
    cluster.start_all("etcd", "--bootstrap")
    cluster.run("metadata", "restore", cluster.directory / "backup")
    cluster.start_all("metadata")
    cluster.start_all("storage")
    time.sleep(4)
    if "--control" not in sys.argv:
        print(f"read before attach: {read_file(client, '/files/0')}")
    cluster.stop_all(signal.SIGKILL)
    for path in paths:
        shutil.rmtree(path)
        os.rename(f"{path}.original", path)
    for kind in ("etcd", "metadata", "storage"):
        cluster.start_all(kind)
    cluster.wait_until_healthy()
    print(f"the cluster is healthy; wrong files for a new client: {cluster.compare_files(contents)}")
    deadline = time.monotonic() + 60
    while (error := read_file(client, "/files/1")) and time.monotonic() < deadline:
        time.sleep(1)
    print(f"expected the old client to read within 60 s, got: {error or 'the data'}", flush=True)
os._exit(1 if error else 0)
