"""Builds a cluster whose host 2 missed a restore, and whose restored log has passed the old log's index."""
import shutil
import signal
import time

from harness.files import compare_files, put_files

KINDS = ("etcd", "metadata")


def remove_directories(cluster, *names):
    for name in names:
        shutil.rmtree(cluster.directory / name)


def restore_and_extend_log(cluster):
    """Restore on hosts 0 and 1, store more files, and kill every daemon. Return the files' contents."""
    for _ in range(3):
        cluster.add_server([128])
    cluster.bootstrap()
    contents = put_files(cluster, "files", 2, 1000)
    cluster.run("metadata", "backup", cluster.directory / "backup")
    time.sleep(6)  # The metadata servers flush every 5 s.
    cluster.stop_all()
    for index in (0, 1):
        remove_directories(cluster, f"etcd-{index}", f"metadata-{index}")
        (cluster.directory / f"etcd-{index}.bootstrap").write_text("token\n")
        cluster.start_daemon(f"etcd-{index}")
    cluster.run("metadata", "restore", cluster.directory / "backup")
    for index in (0, 1):
        cluster.start_daemon(f"metadata-{index}")
    cluster.start_all("storage")
    cluster.run("metadata", "attach")
    cluster.run("mkdir", *(f"/directory-{index}" for index in range(300)))
    contents |= put_files(cluster, "after-restore", 3, 1000)
    time.sleep(6)
    cluster.stop_all(signal.SIGKILL)
    return contents


def report_outcome(cluster, process, contents):
    """Wait for the accept-loss `process`, print the result, and return the script's exit status."""
    exit_status = process.wait(200)
    print(f"accept-loss exited with {exit_status}: {cluster.read_log('command')}")
    for index in range(3):
        for line in cluster.read_log(f"metadata-{index}").splitlines():
            if "the log restarts" in line or "precedes a restore" in line:
                print(f"metadata server {index}: {line}")
    if exit_status != 0:
        return 1
    differences = compare_files(cluster, contents)
    print(f"expected: all {len(contents)} files\ngot: {len(differences)} lost: {differences[:1]}")
    return 1 if differences else 0
