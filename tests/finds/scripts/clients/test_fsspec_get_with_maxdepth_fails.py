"""fsspec's `get` with `maxdepth` raises FileNotFoundError if the destination ends with a slash.

Without `auto_mkdir`, `copy` with the same arguments returns normally and copies nothing.
--control omits `maxdepth`.
"""
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference
from harness.users import get_outcome

from fairfs.filesystem import FairfsFileSystem

with LocalCluster(server_count=2, disk_size="256MiB", options=["--etcd-members", 1]) as cluster:
    filesystem = FairfsFileSystem(config_path=str(cluster.config_path), auto_mkdir=False)
    filesystem.makedirs("/store/group")
    for path in ("/store/a", "/store/group/b"):
        filesystem.pipe_file(path, b"data")
    options = {"recursive": True} | ({} if IS_CONTROL else {"maxdepth": 5})
    local = cluster.directory / "saved"
    local.mkdir()
    filesystem.mkdir("/saved")
    get_error = get_outcome(lambda: filesystem.get("/store", f"{local}/", **options))
    copy_error = get_outcome(lambda: filesystem.copy("/store", "/saved/", **options))
    local_count = sum(path.is_file() for path in local.rglob("*"))
    copy_count = len(filesystem.find("/saved"))
    exit_with_verdict(
        report_difference("get: error, file count", (None, 2), (get_error, local_count))
        | report_difference("copy: error, file count", (None, 2), (copy_error, copy_count))
    )
