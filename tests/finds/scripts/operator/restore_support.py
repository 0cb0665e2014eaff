"""The manual's restore procedure for a ConfiguredCluster."""
import shutil
import signal
import time


def restore_backup(cluster, backup_path, *attach_arguments, **options):
    load_backup(cluster, backup_path, **options)
    cluster.run("metadata", "attach", *attach_arguments)


def load_backup(cluster, backup_path, keeps_storage=False, stopped_servers=()):
    """The steps before `metadata attach`."""
    for index in range(len(cluster.etcd_hosts)):
        cluster.stop(f"metadata-{index}", signal.SIGKILL)
    for index in range(len(cluster.etcd_hosts)):
        cluster.stop(f"etcd-{index}", signal.SIGKILL)
    servers = [] if keeps_storage else range(len(cluster.servers))
    for index in servers:
        cluster.stop(f"storage-{index}", signal.SIGKILL)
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
            cluster.start_daemon(f"storage-{index}")
