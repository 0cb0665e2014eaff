"""A worker that cannot find the cluster file reads a Zarr array as its fill value, with no error.

FAIRFS_CONFIG is relative, as in docs/python.md, and the worker has another working directory.
With --control it has the same one. Zarr 2 raises an error, so with it only exists() is wrong.
"""
import os
import pickle
import subprocess
import sys

import user_mount_support  # noqa: F401 (exit status 2 for harness errors)
from site_support import IS_CONTROL, Site, report_result

WORKER = """
import pickle, sys
from fairfs.filesystem import FairfsFileSystem
for function in (
    lambda: pickle.load(sys.stdin.buffer)[:].tolist(),
    lambda: FairfsFileSystem().exists("/runs/ocean.zarr"),
):
    try:
        print(function())
    except Exception:
        print("error")
"""
VALUES = [1.0, 2.0, 3.0, 4.0]

with Site() as site:
    import fsspec
    import zarr
    from fairfs.filesystem import FairfsFileSystem

    fsspec.register_implementation("fairfs", FairfsFileSystem, clobber=True)
    os.chdir(site.directory)
    os.environ.update(FAIRFS_CONFIG="cluster.toml", PYTHONPATH=str(site.directory / "python"))
    zarr.open_array(store="fairfs://runs/ocean.zarr", mode="w", shape=4, chunks=2, dtype="f8")[:] = VALUES
    task = pickle.dumps(zarr.open_array(store="fairfs://runs/ocean.zarr", mode="r"))
    worker = subprocess.run(
        [sys.executable, "-c", WORKER],
        input=task,
        stdout=subprocess.PIPE,
        check=True,
        cwd=site.directory if IS_CONTROL else site.local_directory,
        timeout=60,
    )
    os.environ["FAIRFS_CONFIG"] = str(site.directory / "cluster.toml")
values, exists = worker.stdout.decode().splitlines()
print(f"Zarr {zarr.__version__}: expected {VALUES} and exists() True, or errors; got {values} and {exists}")
sys.exit(report_result(values not in (str(VALUES), "error") or exists not in ("True", "error")))
