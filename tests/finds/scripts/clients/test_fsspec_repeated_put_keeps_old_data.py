"""A second put("store/", "/store/", recursive=True) succeeds, but /store keeps the old data.

fsspec's own MemoryFileSystem gives the expected result. --control omits the destination's trailing slash.
See current_fsspec.py for the interpreter.
"""
from current_fsspec import require_current_fsspec
from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, report_difference

require_current_fsspec()

with LocalCluster(disk_size="256MiB") as cluster:
    import fsspec

    source_directory = cluster.directory / "store"
    source_directory.mkdir()
    contents = []
    for filesystem in (fsspec.filesystem("memory"), create_file_system()):
        for version in (b"old", b"new"):
            (source_directory / "chunk").write_bytes(version)
            filesystem.put(f"{source_directory}/", "/store" if IS_CONTROL else "/store/", recursive=True)
        contents.append({path: filesystem.cat_file(path) for path in filesystem.find("/store")})
    exit_with_verdict(report_difference("contents", *contents))
