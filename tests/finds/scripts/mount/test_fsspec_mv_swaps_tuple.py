"""fsspec's mv sorts a tuple of sources, and so swaps the files' contents. --control passes a list."""
import importlib
import os
import sys

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

os.environ["FAIRFS_LIBRARY"] = os.path.join(os.environ["FAIRFS_BUILD"], "lib", "libfairfs.so")
sys.path.insert(0, os.path.join(os.environ["FAIRFS_SOURCE"], "python"))

with Cluster() as cluster:
    module = importlib.import_module("fairfs.filesystem")
    file_system = module.FairfsFileSystem(cluster.environment["FAIRFS_CONFIG"])
    file_system.pipe({"/old/9": b"9", "/old/10": b"10"})
    sources = ("/old/9", "/old/10")
    file_system.mv(list(sources) if IS_CONTROL else sources, ["/new/9", "/new/10"])
    expected_contents, contents = {"/new/9": b"9", "/new/10": b"10"}, file_system.cat("/new/*")
print(f"expected {expected_contents}, got {contents}")
exit_with_verdict(contents != expected_contents)
