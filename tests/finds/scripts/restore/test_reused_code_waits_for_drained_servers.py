"""Without a fault or a restore, a return to an earlier code leaves the cluster `unavailable` for ever.

Two of five servers are drained and switched off while the code 1+1 has no data. It is then set again while
a migration runs. --control sets it while nothing migrates.
"""
import threading
import time

from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from operated_cluster import OperatedCluster

with OperatedCluster() as cluster:
    for _ in range(5):
        cluster.add_server([512])
    cluster.bootstrap()
    cluster.run("pool", "set", "capacity", "--code", "1+1")
    time.sleep(3)
    cluster.run("pool", "set", "capacity", "--code", "2+1")
    time.sleep(3)
    for index in (0, 1):
        cluster.drain_server(index)
    contents = {f"/file-{index}": make_data(index, MIB) for index in range(100)}
    cluster.write_files(contents)
    cluster.wait_until_healthy(90)
    migration = threading.Thread(target=lambda: cluster.log_command("migrate", "/"))
    migration.start()
    if IS_CONTROL:
        migration.join()
    time.sleep(0.1)
    cluster.run("pool", "set", "capacity", "--code", "1+1")
    migration.join()
    time.sleep(3)
    cluster.log_command("migrate", "/")
    exit_status, _ = cluster.log_command("status", "--wait", 70, timeout_s=90)
    if exit_status:
        for disk in cluster.get_status()["disks"]:
            if not disk["is_up"]:
                cluster.log_command("disk", "accept-loss", disk["id"])
    log_event(f"bad files: {cluster.list_bad_files(contents)}")
    exit_with_comparison("`status --wait` succeeds", f"exit status {exit_status}", exit_status)
