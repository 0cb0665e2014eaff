"""fsspec's copy, get and put sort a list of sources but not its destinations. --control passes sorted lists.
"""
from site_support import IS_CONTROL, Site, report_result, sys

names = ["step10", "step9"] if IS_CONTROL else ["step9", "step10"]
with Site() as site:
    from fairfs.filesystem import FairfsFileSystem

    filesystem = FairfsFileSystem()
    filesystem.pipe({f"/run/{name}": name.encode() for name in names})
    filesystem.copy([f"/run/{name}" for name in names], [f"/archive/{name}" for name in names])
    actual = [filesystem.cat(f"/archive/{name}").decode() for name in names]
print(f"contents: expected {names}, got {actual}")
sys.exit(report_result(actual != names))
