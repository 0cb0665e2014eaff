#!/usr/bin/env python3
"""A large file has a short header and its data from 1 MiB on. The header is rewritten after the migration.

With --late, that is its first write. With --control, the header fills the first MiB.
"""
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from harness.waiting import poll_until, wait_until


def get_unencoded_bytes():
    return cluster.get_status()["migration"]["unencoded_bytes"]


with LocalCluster(server_count=4, disk_size="256MiB", options=["--flash-per-server", 1]) as cluster:
    cluster.edit_config("[scheduler]", "[migration]\ncold_age_s = 2\n\n[scheduler]")
    cluster.control("restart", "--server", "all")
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    with cluster.connect_client() as client, client.open("/file", "x") as file:
        if IS_CONTROL or "--late" not in sys.argv:
            file.write_at(0, make_data(0, MIB if IS_CONTROL else 8192))
        file.write_at(MIB, make_data(1, 8 * MIB))
        cluster.run("migrate", "/file")
        wait_until(lambda: get_unencoded_bytes() == 0)
        file.write_at(0, make_data(2, 8192))
    wait_until(lambda: get_unencoded_bytes() == 8192)
    poll_until(lambda: get_unencoded_bytes() == 0, 25, 0.5)
    unencoded_bytes = get_unencoded_bytes()
exit_with_comparison("0 unencoded bytes after 25 s", unencoded_bytes, unencoded_bytes != 0)
