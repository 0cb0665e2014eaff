"""While two members repair each other's index pages, reads must not get EIO beside an intact copy.

Each file has one intact copy, and both servers stay up. The control damages both pages on one disk.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from index_damage import damage_index_pages, restart_in_turn
from harness.files import check_file
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, log_event, make_data

contents = {"/first": make_data(1, 64 * KIB), "/second": make_data(2, 128 * KIB)}


def read_repeatedly(client, path, duration_s):
    deadline, problems = time.monotonic() + duration_s, []
    while time.monotonic() < deadline:
        if problem := check_file(client, path, contents[path]):
            problems.append((time.monotonic(), problem))
        time.sleep(0.01)
    return problems


with LocalCluster(server_count=2, disk_size="256MiB", has_child_daemons=True) as cluster, ThreadPoolExecutor(
    2
) as pool:
    cluster.start_all()
    client = cluster.connect_client(timeout_s=10)
    for path, data in contents.items():
        with client.open(path, "w") as file:
            file.write_at(0, data)
    restart_in_turn(cluster, [0, 1, 0, 1])  # Writes the pages, and leaves them uncached.
    for server, data in enumerate(contents.values()):
        damage_index_pages(cluster, 0 if IS_CONTROL else server, len(data))
    readers = [pool.submit(read_repeatedly, client, path, 8) for path in contents]
    cluster.try_run("fsck")
    problems = sorted(problem for reader in readers for problem in reader.result())
    log_event("expected: every read succeeds or is delayed")
    log_event(f"got: {len(problems)} failed reads")
    if problems:
        log_event(f"during {problems[-1][0] - problems[0][0]:.2f} s: {problems[0][1]}")
    log_event(f"at the end: {[check_file(client, path, data) for path, data in contents.items()]}")
sys.exit(1 if problems else 0)
