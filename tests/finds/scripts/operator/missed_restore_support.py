"""Builds a cluster whose host 2 has a metadata directory from before a restore."""
import shutil
import signal
import time

from harness.files import put_files

KINDS = ("etcd", "metadata")


def restore_without_host_2(cluster):
    """Restore on hosts 0 and 1, store more files, and kill every daemon. Return the files' contents."""
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    contents = put_files(cluster, "files", 5, 1000)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    # A restore starts at log index 1, so the earlier log usually has the higher index.
    cluster.run("mkdir", *(f"/before-restore-{index}" for index in range(500)))
    time.sleep(6)  # The metadata servers flush every 5 s.
    cluster.stop_all()
    for index in (0, 1):
        for kind in KINDS:
            shutil.rmtree(cluster.directory / f"{kind}-{index}")
        (cluster.directory / f"etcd-{index}.bootstrap").write_text("token\n")
        cluster.start_daemon(f"etcd-{index}")
    cluster.run("metadata", "restore", cluster.directory / "backup")
    for index in (0, 1):
        cluster.start_daemon(f"metadata-{index}")
    cluster.start_all("storage")
    cluster.run("metadata", "attach")
    contents |= put_files(cluster, "after-restore", 5, 1000)
    time.sleep(6)
    cluster.stop_all(signal.SIGKILL)
    return contents
