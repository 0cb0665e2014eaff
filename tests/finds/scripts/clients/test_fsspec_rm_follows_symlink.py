"""A recursive fsspec rm of a symlink to a directory deletes the files of the symlink's target.

With --control, /scratch/input is a regular file instead of a symlink.
"""
import sys

from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference


def check_removal(file_system, root, pattern):
    kept_paths = [f"{root}/archive/{name}" for name in ("1990.nc", "ocean/1991.nc")]
    for path in [*kept_paths, f"{root}/scratch/temporary"]:
        file_system.pipe_file(path, b"acknowledged")
    if IS_CONTROL:
        file_system.pipe_file(f"{root}/scratch/input", b"copy")
    else:
        file_system.client.make_symlink(f"{root}/archive", f"{root}/scratch/input")
    file_system.rm(f"{root}/{pattern}", recursive=True)
    name = f"files in archive after rm({pattern!r}, recursive=True)"
    return report_difference(name, kept_paths, file_system.find(f"{root}/archive"))


with LocalCluster(disk_size="512MiB"):
    file_system = create_file_system()
    failures = [
        check_removal(file_system, "/a", "scratch/*"),
        check_removal(file_system, "/b", "scratch/input"),
    ]
sys.exit(any(failures))
