"""`fairfs mv` and fsspec's mv replace a file with a symlink that names it through the mount point.

--control uses relative symlinks.
"""
import os
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import get_outcome

with SharedCluster() as cluster:
    from fairfs.filesystem import FairfsFileSystem

    mount = cluster.mount()
    for directory in ("data", "links"):
        (mount / directory).mkdir()
    targets = [mount / "data" / name for name in ("command", "fsspec")]
    for target in targets:
        target.write_text("data")
        os.symlink(f"../data/{target.name}" if IS_CONTROL else target, mount / "links" / target.name)
    print("exit code of fairfs mv:", cluster.run("mv", "/links/command", "/data", check=False).returncode)
    print("error of fsspec's mv:", get_outcome(FairfsFileSystem().mv, "/links", "/data"))
    actual = [get_outcome(target.read_text) for target in targets]
print(f"contents of the targets: expected ['data', 'data'], got {actual}")
sys.exit(report_verdict(actual != ["data", "data"]))
