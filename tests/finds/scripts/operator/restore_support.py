"""The manual's restore procedure, and mounts, for cluster_support.Cluster."""
import contextlib
import shutil
import signal
import subprocess
import time


def restore_backup(cluster, backup_path, *attach_arguments, **options):
    load_backup(cluster, backup_path, **options)
    cluster.run("metadata", "attach", *attach_arguments)


def load_backup(cluster, backup_path, keeps_storage=False, stopped_servers=()):
    """The steps before `metadata attach`."""
    for index in range(len(cluster.etcd_hosts)):
        cluster.stop("metadata", index, signal.SIGKILL)
    for index in range(len(cluster.etcd_hosts)):
        cluster.stop("etcd", index, signal.SIGKILL)
    servers = [] if keeps_storage else range(len(cluster.servers))
    for index in servers:
        cluster.stop("storage", index, signal.SIGKILL)
    token = f"{time.time_ns()}\n"
    for index in range(len(cluster.etcd_hosts)):
        shutil.rmtree(cluster.directory / f"etcd-{index}", ignore_errors=True)
        shutil.rmtree(cluster.directory / f"metadata-{index}", ignore_errors=True)
        (cluster.directory / f"etcd-{index}.bootstrap").write_text(token)
    cluster.start_all("etcd")
    cluster.run("metadata", "restore", backup_path)
    cluster.start_all("metadata")
    for index in servers:
        if index not in stopped_servers:
            cluster.start("storage", index)


@contextlib.contextmanager
def mount_cluster(cluster, name="mount", binary=None, options=()):
    path = cluster.directory / name
    path.mkdir(exist_ok=True)
    with open(cluster.directory / f"{name}.log", "ab") as log:
        command = [str(binary or cluster.binary), "--config", cluster.config_path, "mount", path, *options]
        subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, check=True, timeout=60)
    try:
        yield path
    finally:
        if cluster.run("umount", "--force", path, check=False).returncode != 0:
            subprocess.run(["umount", "-l", path], timeout=30)
