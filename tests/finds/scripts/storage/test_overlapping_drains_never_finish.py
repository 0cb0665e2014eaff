"""Accepted drains must finish. Five of eight servers are drained, each before the previous drain has
finished.

The control waits for each drain before it starts the next.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import IS_CONTROL, MIB, Cluster, log_event, make_data

DRAIN_TIMEOUT_S = 60

with Cluster(8, "1GiB", ["--disk-model"]) as cluster, ThreadPoolExecutor(8) as pool:
    cluster.start_all()
    data = make_data(1, 32 * MIB)
    for index in range(12):
        with cluster.connect().open(f"/file{index}", "w") as file:
            file.write_at(0, data)
    drains = []
    for server in range(5):
        drains.append(
            pool.submit(cluster.run_command, "disk", "drain", "--server", server, timeout_s=DRAIN_TIMEOUT_S)
        )
        drains[-1].result() if IS_CONTROL else time.sleep(0.3)
    results = [drain.result() for drain in drains]
    status = cluster.get_status()
    log_event("expected: every drain returns 0")
    log_event(f"got: {results}")
    log_event(f"status: {status['health']}, {status['groups']}\n{cluster.run_command('df')[1]}")
sys.exit(1 if any(exit_code == 124 for exit_code, _ in results) else 0)
