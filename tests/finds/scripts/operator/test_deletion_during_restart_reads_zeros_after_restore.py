"""Files that were deleted while one server restarted read as zeros after a restore, with no drain or
truncation.

With --control, the server restarts before the deletion.
"""
import sys
import time

from cluster_support import create_cluster

with create_cluster() as cluster:
    for _ in range(3):
        cluster.add_server([64])
    cluster.bootstrap()
    contents = cluster.put_files("files", 24, 100_000)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    cluster.stop("storage", 0)
    time.sleep(2)
    if "--control" not in sys.argv:
        cluster.run("rm", "-r", "/files")
    time.sleep(1)
    cluster.start("storage", 0)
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
    silent_failures = [text for text in cluster.compare_files(contents) if text.endswith("no error")]
    print(f"expected EIO for all 24 files, got {len(silent_failures)} with wrong data: {silent_failures[:1]}")
sys.exit(1 if silent_failures else 0)
