"""After one of four servers dies, writes wait without end although the trash fills the other disks.

The disks are 80% full, nearly all of it trash. One server is killed, and the others restore its copies.
A job then writes less than half of what the trash holds. --control kills no server.
"""
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event
from trash_support import get_free_fractions, list_trash, write_file

DAY_S = 86400
TRASH_FILE_COUNT, TRASH_FILE_MIB, NEW_MIB = 40, 8, 120
OPTIONS = ["--etcd-members", 1, "--metadata-servers", 1]


def log_space():
    trash_mib = len(list_trash(cluster)) * TRASH_FILE_MIB
    log_event(f"free fractions: {get_free_fractions(cluster)}, {trash_mib} MiB in the trash")


with LocalCluster(server_count=4, disk_size="256MiB", options=OPTIONS) as cluster:
    client = cluster.connect_client(timeout_s=90)
    write_file(client, "/live", 32 * MIB)
    for index in range(TRASH_FILE_COUNT):
        write_file(client, f"/old-{index}", TRASH_FILE_MIB * MIB, age_s=2 * DAY_S)
        client.unlink(f"/old-{index}")
    time.sleep(3)
    log_space()
    if not IS_CONTROL:
        cluster.kill("storage-3")
        time.sleep(25)
    log_space()
    block, failure = os.urandom(MIB), None
    with client.open("/new", "w") as file:
        for offset_mib in range(NEW_MIB):
            try:
                file.write_at(offset_mib * MIB, block)
            except OSError as error:
                failure = f"at {offset_mib} MiB: {error}"
                break
    log_space()
    exit_with_comparison(f"{NEW_MIB} MiB are written", failure or "no error", failure)
