"""fsspec's mv("/run/out", "/run") replaces out/x with out/out/x before it has moved out/x.

The control gives the inner directory another name.
"""
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

with SharedCluster():
    from fairfs.filesystem import FairfsFileSystem

    filesystem = FairfsFileSystem(timeout_s=60)
    inner_name = "other" if IS_CONTROL else "out"
    filesystem.pipe({"/run/out/x": b"outer", f"/run/out/{inner_name}/x": b"inner"})
    try:
        filesystem.mv("/run/out", "/run", recursive=True)
    except OSError as error:
        print("mv raised", repr(error))
    contents = {path: filesystem.cat(path) for path in filesystem.find("/run")}
    print(f"expected: both b'outer' and b'inner' exist; got: {contents}")
sys.exit(report_verdict(set(contents.values()) != {b"outer", b"inner"}))
