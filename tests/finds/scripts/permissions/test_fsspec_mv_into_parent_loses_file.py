"""fsspec's mv("/run/out", "/run") replaces out/x with out/out/x before it has moved out/x.

The control gives the inner directory another name.
"""
import sys

from site_support import IS_CONTROL, Site, report_result

with Site():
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
sys.exit(report_result(set(contents.values()) != {b"outer", b"inner"}))
