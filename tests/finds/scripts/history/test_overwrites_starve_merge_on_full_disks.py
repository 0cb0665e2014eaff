"""The disks are full, applications overwrite their files in place, and the storage servers restart.

Expected (D5, D11): every group merges its copies and serves again within seconds. With --control the disks
are 80% full.
"""
import collections
import errno
import itertools
import os
import random
import sys
import threading
import time

from harness.library_client import CREATE, READ, WRITE, Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import log_event

FILE_SIZE, UNIT_SIZE, WRITER_COUNT, TIMEOUT_S, RESTART_COUNT = 1 << 20, 128 << 10, 30, 30, 5
DISK_OPTIONS = ", model = { bandwidth_mib_s = 128, seek_ms = 2, flush_ms = 3 }"
error_counts = collections.Counter()


def fill_disks(client):
    """Write files until ENOSPC, and then use the last free MiB of each disk."""
    files = []
    short_files = [client.open_file(f"/short-{index}", WRITE | CREATE) for index in range(12)]
    for file in short_files:
        file.write_at(0, bytes(4096))
    for index in itertools.count():
        try:
            file = client.open_file(f"/file-{index}", READ | WRITE | CREATE)
            file.write_at(0, bytes(FILE_SIZE), timeout_ms=20000)
            files.append(file)
        except LibraryError as error:
            if error.errno != errno.ENOSPC:
                raise
            for file in short_files:
                file.write_at(4096, bytes(192 << 10))
            return files


def overwrite_file(file, stop_event, completion_times, index):
    while not stop_event.is_set():
        try:
            file.write_at(random.randrange(0, FILE_SIZE, UNIT_SIZE), os.urandom(UNIT_SIZE))
            completion_times[index] = time.monotonic()
        except LibraryError as error:
            error_counts[str(error)] += 1
            time.sleep(0.05)


def list_problems(cluster):
    return [problem for problem in cluster.get_status()["problems"] if "% full" not in problem]


def restart_servers(cluster, completion_times):
    """Return the problems that remain TIMEOUT_S after the last server has started."""
    cluster.kill(*cluster.storage_nodes)
    for node in cluster.storage_nodes:
        time.sleep(0 if node == "storage-0" else 2.5)
        cluster.start_daemons(node)
    log_event("all storage servers have restarted")
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        time.sleep(4)
        problems = list_problems(cluster)
        stalled_count = sum(time.monotonic() - entry > 3 for entry in completion_times)
        log_event(f"{stalled_count} of {WRITER_COUNT} writers are stalled; problems: {problems}")
        if not problems or time.monotonic() > deadline:
            return problems


def main():
    enter_private_namespaces()
    with NamespaceCluster(3, 1, "448MiB", disk_options=DISK_OPTIONS) as cluster:
        with cluster.use_network_of("c0"):
            client = Client(cluster.config_path)
        files = fill_disks(client)
        if "--control" in sys.argv:
            for index in range(len(files) * 4 // 5, len(files)):
                files.pop().close()
                client.unlink_path(f"/file-{index}")
        log_event(f"{len(files)} files; {cluster.get_status()['problems']}")
        stop_event, completion_times = threading.Event(), [0] * WRITER_COUNT
        for index, file in enumerate(random.sample(files, WRITER_COUNT)):
            threading.Thread(
                target=overwrite_file, args=[file, stop_event, completion_times, index], daemon=True
            ).start()
        for _ in range(RESTART_COUNT):
            time.sleep(1)
            if problems := restart_servers(cluster, completion_times):
                break
        stop_event.set()
        time.sleep(5)
        log_event(f"5 s after the writers have stopped: {list_problems(cluster)}")
        print("write errors:", dict(error_counts))
    return int(bool(problems))


if __name__ == "__main__":
    sys.exit(main())
