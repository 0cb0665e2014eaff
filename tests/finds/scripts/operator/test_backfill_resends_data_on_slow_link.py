"""The backfill of a server with many blank disks fetches its data several times on a slow link.

No job runs. The server has 24 disks and 15 Mbit/s. --control gives each server one disk.
"""
import time
from pathlib import Path

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from linked_cluster import MANUAL_MIGRATION, LinkedCluster

enter_private_namespaces()
FILE_COUNT, FILE_MIB, SERVER_COUNT = 10, 20, 5
# Twice the mean share of a server in both copies.
MAX_RECEIVED_MIB = 2 * 2 * FILE_COUNT * FILE_MIB // SERVER_COUNT

with LinkedCluster(SERVER_COUNT, (1536,) if IS_CONTROL else (96,) * 24, MANUAL_MIGRATION) as cluster:

    def get_received_mib() -> int:
        rows = Path(f"/proc/{cluster.namespace_holders['storage-0'].pid}/net/dev").read_text().splitlines()
        return next(int(row.split()[1]) for row in rows if row.split()[0] == "eth0:") // MIB

    cluster.write_files({f"/file-{index}": make_data(index, FILE_MIB * MIB) for index in range(FILE_COUNT)})
    cluster.limit_link("storage-0", 15)
    cluster.wipe("storage-0")
    first_mib, deadline = get_received_mib(), time.monotonic() + 150
    cluster.start_daemon("storage-0")
    while time.monotonic() < deadline:
        time.sleep(5)
        status, received_mib = cluster.get_status(), get_received_mib() - first_mib
        if status["health"] == "healthy" or received_mib > MAX_RECEIVED_MIB:
            break
    exit_with_comparison(
        f"a healthy cluster after about {MAX_RECEIVED_MIB // 2} MiB",
        f"{received_mib} MiB, {status['health']}, groups {status.get('groups')}",
        received_mib > MAX_RECEIVED_MIB,
    )
