"""A SameFileError from fsspec's merge cannot be unpickled, so a multiprocessing pool hangs.

With --control, the symlink is named directly, so no merge occurs.
"""
import multiprocessing
import shutil

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict


def move_path(config_path, source, destination):
    from fairfs.filesystem import FairfsFileSystem
    FairfsFileSystem(config_path).mv(source, destination, recursive=True)


def run_pool(config_path):
    suffix = "/input.nc" if IS_CONTROL else ""
    pool = multiprocessing.Pool(1)
    try:
        pool.apply_async(move_path, [config_path, "/work" + suffix, "/run" + suffix]).get(15)
    except (shutil.SameFileError, multiprocessing.TimeoutError) as error:
        print(f"expected SameFileError, got {error!r}")
        return isinstance(error, multiprocessing.TimeoutError)
    raise RuntimeError("mv has succeeded")


with LocalCluster() as cluster:
    client = cluster.connect_client()
    client.make_directory("/run")
    client.make_directory("/work")
    client.open("/run/input.nc", "w").close()
    client.make_symlink("../run/input.nc", "/work/input.nc")
    is_bug_shown = run_pool(cluster.environment["FAIRFS_CONFIG"])
exit_with_verdict(is_bug_shown)
