"""fsspec's mv("/run*", "/archive/") merges the contents of a single matching directory into /archive.

So the next call replaces the archived files. In the control, each call matches two directories.
"""
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

with SharedCluster():
    from fairfs.filesystem import FairfsFileSystem

    filesystem = FairfsFileSystem(timeout_s=60)
    filesystem.makedirs("/archive")
    for day in (1, 2):
        filesystem.pipe(f"/run{day}/result", b"day %d" % day)
        if IS_CONTROL:
            filesystem.pipe(f"/run{day}b/result", b"other")
        filesystem.mv("/run*", "/archive/", recursive=True)
    contents = {path: filesystem.cat(path) for path in filesystem.find("/")}
    print(f"expected: /archive/run1/result and /archive/run2/result; got: {contents}")
sys.exit(report_verdict(b"day 1" not in contents.values()))
