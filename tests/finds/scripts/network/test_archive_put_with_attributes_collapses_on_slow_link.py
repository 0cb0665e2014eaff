#!/usr/bin/python3
"""`put -r --archive` copies 400 tiny files with an attribute of 60,000 bytes through a link of 8 Mbit/s.

The link needs 25 s. In the control, those bytes are in the files instead.
"""
import os
import subprocess
import time

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from link_load import CubicCluster

FILE_COUNT, BYTE_COUNT, TIMEOUT_S = 400, 60_000, 120

enter_private_namespaces()
with CubicCluster(storage_count=3, disk_count=1, disk_size="256MiB") as cluster:
    source = cluster.directory / "source"
    source.mkdir()
    for index in range(FILE_COUNT):
        (source / str(index)).write_bytes(make_data(index, BYTE_COUNT if IS_CONTROL else 10))
        os.setxattr(source / str(index), "user.history", make_data(index, 10 if IS_CONTROL else BYTE_COUNT))
    cluster.limit_link("c0", 8)
    start_time = time.monotonic()
    process = cluster.start_on_node("put", "c0", cluster.program, "put", "-r", "--archive", source, "/copy")
    try:
        status = process.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired:
        status = None
    count = sum(name.isdigit() for name in cluster.run("ls", "/copy").stdout.split())
    exit_with_comparison(
        f"{FILE_COUNT} files within {TIMEOUT_S} s",
        f"{count} files after {time.monotonic() - start_time:.0f} s, exit status {status}, "
        f"{cluster.get_sent_bytes('c0') // MIB} MiB sent; {cluster.read_log('put')}",
        status != 0,
    )
