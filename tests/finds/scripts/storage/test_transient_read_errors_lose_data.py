"""A short period of read errors must not delete data that is intact on the disk.

One server has crashed for good. All reads of its partner's disk then fail for OUTAGE_S, as during a link
reset. No byte of any disk is changed. The control leaves out the read errors.
"""
import sys
import time

from index_damage import restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, check_file, log_event, make_data, wait_until

FILE_COUNT, OUTAGE_S = 20, 0.5

with Cluster(3) as cluster:
    disk = cluster.add_fault_disk(0)
    cluster.start_all()
    client = cluster.connect()
    contents = {f"/file{index}": make_data(index, 64 * KIB) for index in range(FILE_COUNT)}
    for path, data in contents.items():
        with client.open(path, "w") as file:
            file.write_at(0, data)
    restart_in_turn(cluster, [0, 0])  # Leaves the index pages of server 0 uncached.
    cluster.kill_daemons(("storage", 1))
    time.sleep(3)
    if not IS_CONTROL:
        disk.set_fault("read_error")
    deadline = time.monotonic() + OUTAGE_S
    for path, data in contents.items():
        if time.monotonic() < deadline:
            check_file(cluster.connect(timeout_s=0.1), path, data)
    disk.clear_faults()
    log_event(f"the disk works again after {disk.get_error_count()} failed reads")
    wait_until(lambda: cluster.get_status()["groups"]["degraded"] == 0, 40)
    cluster.restart_server(0)
    time.sleep(3)
    problems = [problem for path, data in contents.items() if (problem := check_file(client, path, data))]
    log_event(f"expected: all {FILE_COUNT} files are intact")
    log_event(f"got: {len(problems)} are not: {problems[:1]}")
sys.exit(1 if problems else 0)
