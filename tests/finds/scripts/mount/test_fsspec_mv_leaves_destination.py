"""fsspec's mv puts a source that has `..` in its path outside the destination, over an unrelated file.

--control passes the normalized path.
"""
import importlib
import os
import sys

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

os.environ["FAIRFS_LIBRARY"] = os.path.join(os.environ["FAIRFS_BUILD"], "lib", "libfairfs.so")
sys.path.insert(0, os.path.join(os.environ["FAIRFS_SOURCE"], "python"))

with Cluster() as cluster:
    module = importlib.import_module("fairfs.filesystem")
    file_system = module.FairfsFileSystem(cluster.environment["FAIRFS_CONFIG"])
    file_system.pipe({"/run/out/result": b"result", "/run/log": b"log", "/archive/log": b"unrelated"})
    file_system.makedirs("/archive/run1")
    file_system.mv(["/run/out/result", "/run/log" if IS_CONTROL else "/run/out/../log"], "/archive/run1/")
    contents = file_system.cat(file_system.find("/archive"))
print(f"expected /archive/log to keep b'unrelated', got {contents}")
exit_with_verdict(contents["/archive/log"] != b"unrelated")
