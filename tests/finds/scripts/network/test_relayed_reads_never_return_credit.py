#!/usr/bin/python3
"""A client that cannot reach three of seven servers reads a migrated file (4+2) through relays.

No link is limited. In the control, the client reaches all servers.
"""
import time

from harness import library_client
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from shaped_cluster import ShapedCluster

DURATION_S, SKIP_S = 30, 6

enter_private_namespaces()
with ShapedCluster(storage_count=7, disk_count=1, disk_size="1GiB") as cluster:
    data = make_data(1, 128 * MIB)
    (cluster.directory / "source").write_bytes(data)
    cluster.run("put", cluster.directory / "source", "/file")
    cluster.run("migrate", "/file")
    with cluster.use_network_of("c0"):
        client = library_client.Client(cluster.config_path)

    def measure_reads(duration_s):
        """Return the duration of each read of the whole file."""
        durations_s = []
        while sum(durations_s) < duration_s:
            start_time = time.monotonic()
            file = client.open_file("/file", library_client.READ)
            assert file.read_at(0, len(data), timeout_ms=100_000) == data
            file.close()
            durations_s.append(time.monotonic() - start_time)
        return durations_s

    direct_durations_s = measure_reads(2)
    if not IS_CONTROL:
        cluster.cut_links(["c0"], cluster.storage_nodes[:3])
    measure_reads(SKIP_S)
    durations_s = measure_reads(DURATION_S - SKIP_S)
    direct_rate, rate = (128 * len(values) / sum(values) for values in (direct_durations_s, durations_s))
    exit_with_comparison(
        f"at least a tenth of the {direct_rate:.0f} MiB/s without a partition",
        f"{rate:.0f} MiB/s; the slowest read took {max(durations_s):.1f} s",
        rate < direct_rate / 10,
    )
