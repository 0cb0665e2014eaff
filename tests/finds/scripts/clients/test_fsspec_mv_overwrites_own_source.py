"""fsspec's `mv("/run/out/*", "/run/")` destroys a source file if `/run/out` contains a directory `out`.

`/run/out/out` is merged into `/run/out`, which replaces `/run/out/result` before that file has been moved.
--control gives the inner directory another name.
"""
import sys

from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

with LocalCluster(disk_size="512MiB"):
    filesystem = create_file_system()
    inner_name = "other" if IS_CONTROL else "out"
    filesystem.pipe({"/run/out/result": b"outer", f"/run/out/{inner_name}/result": b"inner"})
    try:
        filesystem.mv("/run/out/*", "/run/", recursive=True)
    except OSError as error:
        print("mv was refused:", error)
    contents = filesystem.cat(filesystem.find("/run"))
print("files:", contents)
sys.exit(report_difference("the contents of all files", [b"inner", b"outer"], sorted(contents.values())))
