"""The manual's change of a metadata host's address, and a second cluster on the former host."""
import contextlib
import shutil
import signal
import time

from harness.configured_cluster import ConfiguredCluster


def move_metadata_host(cluster, index):
    """Replace metadata host `index` at a new address, and return its former address."""
    former_host = cluster.metadata_hosts[index]
    for kind in ("etcd", "metadata"):
        cluster.stop(f"{kind}-{index}")
        shutil.rmtree(cluster.directory / f"{kind}-{index}")
    cluster.etcd_hosts[index] = cluster.metadata_hosts[index] = f"{cluster.network}.{11 + index}"
    cluster.write_config()
    for kind in ("etcd", "metadata"):
        cluster.start_daemon(f"{kind}-{index}")
    for other in {0, 1, 2} - {index}:
        cluster.restart(f"metadata-{other}")
    cluster.wait_until_healthy()
    time.sleep(8)
    return former_host


def restart_leader(cluster):
    index = [server["is_leader"] for server in cluster.get_status()["metadata_servers"]].index(True)
    cluster.stop(f"metadata-{index}", signal.SIGKILL)
    time.sleep(4)
    cluster.start_daemon(f"metadata-{index}")
    time.sleep(3)


@contextlib.contextmanager
def start_second_cluster(first, host, disk_counts=(1, 1)):
    """Run another file system, with another name but the key of `first`, and its metadata on `host`."""
    with ConfiguredCluster(metadata_count=1) as second:
        second.etcd_hosts, second.metadata_hosts = [host], [host]
        for disk_count in disk_counts:
            second.add_server([64] * disk_count)
        second.write_config()
        for name in ("cluster.key", "cluster.key.pub"):
            shutil.copy(first.directory / name, second.directory)
        second.start_all("etcd", "--bootstrap")
        second.start_all("metadata")
        second.start_all("storage")
        second.wait_until_healthy()
        yield second
