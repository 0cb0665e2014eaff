"""`mv("/old.zarr/", "/new.zarr/")` must put the contents in /new.zarr, as `cp` and the local `mv` do.

With --control, the paths have no trailing slash.
"""
import importlib
import subprocess

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

SUFFIX = "" if IS_CONTROL else "/"

with LocalCluster() as cluster:
    module = importlib.import_module("fairfs.filesystem")
    file_system = module.FairfsFileSystem(cluster.environment["FAIRFS_CONFIG"])
    file_system.pipe({"/old.zarr/.zarray": b"{}", "/old.zarr/0.0": b"1"})
    file_system.cp("/old.zarr" + SUFFIX, "/copy.zarr" + SUFFIX, recursive=True)
    print("cp:", file_system.find("/copy.zarr"))
    script = f"mkdir old.zarr; touch old.zarr/0.0; mv old.zarr{SUFFIX} new.zarr{SUFFIX}; find new.zarr"
    print("local mv:", subprocess.check_output(script, shell=True, cwd=cluster.directory, text=True).split())
    file_system.mv("/old.zarr" + SUFFIX, "/new.zarr" + SUFFIX, recursive=True)
    expected_paths, paths = ["/new.zarr/.zarray", "/new.zarr/0.0"], file_system.find("/new.zarr")
    print(f"expected {expected_paths}, got {paths}")
exit_with_verdict(paths != expected_paths)
