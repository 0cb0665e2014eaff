"""Returning to an earlier erasure code revives code sets of drained disks, and they wait for good.

No fault. The pool's code goes from 2+1 to 2+2, two servers are drained, and it goes back to 2+1 while data
migrates. `status` then stays degraded, `fsck` fails, `disk accept-loss` is refused, and a drain never ends.
--control drains the servers after the last change of the code.
"""
import time

from harness.files import put_files
from harness.script import IS_CONTROL, KIB, MIB, exit_with_comparison, log_event, make_data
from harness.waiting import wait_until
from operated_cluster import OperatedCluster

FILES = {f"/file-{index}": make_data(index, 3 * MIB) for index in range(4)}


def drain_servers():
    for index in (0, 1):
        cluster.drain_server(index)
        cluster.wait_until_healthy()


with OperatedCluster() as cluster:
    for _ in range(7):
        cluster.add_server([256])
    cluster.bootstrap()
    cluster.write_files(FILES)
    for code in ("2+1", "2+2"):
        cluster.run("pool", "set", "capacity", "--code", code)
        cluster.run("migrate", "/")
        time.sleep(3)
    if not IS_CONTROL:
        drain_servers()

    put_files(cluster, "backlog", 1500, 64 * KIB)
    migration = cluster.start_command("migrate", "migrate", "/backlog")
    wait_until(lambda: cluster.get_status()["stripes"]["total"] > 2 * len(FILES))
    cluster.log_command("pool", "set", "capacity", "--code", "2+1")
    assert migration.poll() is None, "the migration ended before the change of the code"
    migration.wait(120)
    if IS_CONTROL:
        drain_servers()

    problems = cluster.poll_problems(40)
    if problems:
        log_event(problems)
        cluster.log_command("fsck")
        for disk in cluster.get_status()["disks"]:
            if disk["mode"] == "removed":
                cluster.log_command("disk", "accept-loss", disk["id"])
    drain_status = cluster.log_command("disk", "drain", "--server", 2, timeout_s=45)[0]
    exit_with_comparison(
        "no problems, and the drain of server 2 exits with 0",
        f"problems {problems}, exit status {drain_status}, bad files {cluster.list_bad_files(FILES)}",
        problems or drain_status != 0,
    )
