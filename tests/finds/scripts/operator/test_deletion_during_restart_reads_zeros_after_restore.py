"""Files that were deleted while one server restarted read as zeros after a restore, with no drain or
truncation.

With --control, the server restarts before the deletion.
"""
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files

with ConfiguredCluster() as cluster:
    for _ in range(3):
        cluster.add_server([64])
    cluster.bootstrap()
    contents = put_files(cluster, "files", 24, 100_000)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    cluster.stop("storage-0")
    time.sleep(2)
    if "--control" not in sys.argv:
        cluster.run("rm", "-r", "/files")
    time.sleep(1)
    cluster.start_daemon("storage-0")
    cluster.wait_until_healthy()
    if "--control" in sys.argv:
        cluster.run("rm", "-r", "/files")
    time.sleep(3)
    cluster.erase_metadata()
    cluster.run("metadata", "restore", cluster.directory / "backup")
    cluster.start_all("metadata")
    cluster.start_all("storage")
    cluster.run("metadata", "attach")
    cluster.wait_until_healthy()
    silent_failures = [text for text in compare_files(cluster, contents) if text.endswith("no error")]
    print(f"expected EIO for all 24 files, got {len(silent_failures)} with wrong data: {silent_failures[:1]}")
sys.exit(1 if silent_failures else 0)
