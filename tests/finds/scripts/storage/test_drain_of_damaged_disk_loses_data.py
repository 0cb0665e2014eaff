"""Draining a disk with damaged index pages must not destroy the intact copies on its partners.

Only server 0's disk is ever damaged. A job appends to the files during the drain. The outcome depends on the
order of three heartbeats, so the script makes up to ATTEMPT_COUNT attempts. The control leaves out the drain.
"""
import random
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import IS_CONTROL, KIB, Cluster, check_file, find_all_offsets, log_event, make_data
from storage_cluster import overwrite_range, wait_until

SERVER_COUNT, FILE_COUNT, FILE_SIZE, ATTEMPT_COUNT = 6, 90, 128 * KIB, 4
# The start of a file's index page and of its parity: RangeHeader{0, 2^60, 1}, ExtentHeader{0, FILE_SIZE,
# ...}.
PAGE_PREFIX = struct.pack("<5Q", 0, 1 << 60, 1, 0, FILE_SIZE)


def restart_in_turn(cluster, servers):
    """The documented rolling restart. The random delay varies the phases of the servers' heartbeats."""
    for server in servers:
        cluster.restart_server(server)
        time.sleep(0.8 + random.random() * 0.2)
        cluster.require_healthy()


def list_partners(cluster, contents):
    """Return the other servers that hold files of server 0."""

    def read_log_start(server):
        with open(cluster.get_disk_path(server), "rb") as file:
            return file.read(FILE_COUNT * FILE_SIZE * 2)

    images = [read_log_start(server) for server in range(SERVER_COUNT)]
    prefixes = [data[:64] for data in contents.values() if data[:64] in images[0]]
    return [
        server for server in range(1, SERVER_COUNT) if any(prefix in images[server] for prefix in prefixes)
    ]


def run_attempt(cluster):
    cluster.start_all()
    contents = {f"/file{index}": make_data(index, FILE_SIZE) for index in range(FILE_COUNT)}
    client = cluster.connect()
    for path, data in contents.items():
        with client.open(path, "w") as file:
            file.write_at(0, data)
    partners = list_partners(cluster, contents)
    # Server 0 writes its pages at its first restart, has none cached after its second, and ends as a primary.
    restart_in_turn(cluster, [0, *range(SERVER_COUNT)])
    offsets = find_all_offsets(cluster.get_disk_path(0), PAGE_PREFIX)
    for offset in offsets:
        overwrite_range(cluster.get_disk_path(0), offset, bytes(64))
    log_event(
        f"damaged {len(offsets) // 2} index pages and parities on server 0, within"
        f" {offsets[-1] - offsets[0]} bytes"
    )

    files = [client.open(path, "r+") for path in contents]
    with ThreadPoolExecutor(FILE_COUNT + 1) as pool:
        if not IS_CONTROL:
            drain = pool.submit(cluster.run_command, "disk", "drain", cluster.get_disk_id(0))
            wait_until(lambda: "lost the index page" in cluster.read_log("storage", 0), 10, 0.005)
            time.sleep(0.1)
        list(pool.map(lambda file: file.write_at(FILE_SIZE, b"appended"), files))
        if not IS_CONTROL:
            log_event(f"disk drain: {drain.result()}")
    for path, file in zip(contents, files):
        file.close()
        contents[path] += b"appended"
    cluster.require_healthy()
    log_event(
        f"appended 8 bytes to each file; status is healthy; restarting the undamaged servers {partners} in"
        " turn"
    )
    restart_in_turn(cluster, partners)

    problems = [problem for path, data in contents.items() if (problem := check_file(client, path, data))]
    log_event(f"expected: all {FILE_COUNT} files are intact")
    log_event(f"got: {len(problems)} files are not: {problems[:1]}")
    exit_code, output = cluster.run_command("fsck")
    log_event(
        f"status: {cluster.get_status()['health']}; fsck exits with {exit_code}: {output.splitlines()[-1]}"
    )
    return problems


for _ in range(ATTEMPT_COUNT):
    with Cluster(SERVER_COUNT) as new_cluster:
        if run_attempt(new_cluster):
            sys.exit(1)
