"""A local cluster with one migrated file, /file, whose chunks the scripts damage."""
import os
from contextlib import contextmanager

from harness.disks import list_written_ranges, overwrite_range
from harness.local_cluster import LocalCluster
from harness.script import MIB


@contextmanager
def start_cluster_with_file(server_count, data):
    options = ["--metadata-servers", 1, "--etcd-members", 1, "--flash-per-server", 1]
    options += ["--flash-size", "256MiB"]
    with LocalCluster(server_count=server_count, disk_size="256MiB", options=options) as cluster:
        cluster.run("pool", "set", "capacity", "--code", "4+2")
        with cluster.connect_client() as client, client.open("/file", "w") as file:
            file.write_at(0, data)
        cluster.run("migrate", "/file")
        yield cluster


def corrupt_pattern(cluster, pattern, servers=None):
    """Zero each occurrence of `pattern` on the hard disks of `servers`. Return those that had one."""
    holders = set()
    for server in range(cluster.server_count) if servers is None else servers:
        path = cluster.get_disk_path(server)
        with path.open("rb") as disk:
            for begin, end in list_written_ranges(cluster, server):
                contents, index = os.pread(disk.fileno(), end - begin, begin), -1
                while (index := contents.find(pattern, index + 1)) >= 0:
                    overwrite_range(path, begin + index, bytes(len(pattern)))
                    holders.add(server)
    return sorted(holders)


def list_unreadable_units(cluster, expected):
    """Return the index of each MiB of /file that gives an error. Wrong bytes are an AssertionError."""
    indexes = []
    with cluster.connect_client(timeout_s=2) as client, client.open("/file") as file:
        for offset in range(0, len(expected), MIB):
            try:
                assert file.read_at(offset, MIB) == expected[offset:offset + MIB]
            except OSError:
                indexes.append(offset // MIB)
    return indexes
