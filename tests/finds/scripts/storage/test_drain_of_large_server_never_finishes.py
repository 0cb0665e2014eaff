"""`disk drain --server` must finish on a server with 60 disks.

The bug needs the command's 60 mode changes to span three of the leader's 50 ms planning rounds, so it may not
show with a very fast etcd; MembershipControllerTest does not depend on that. The control
drains one disk at a time.
"""
import sys

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, log_event, make_data

DRAIN_TIMEOUT_S = 60

with LocalCluster(
    server_count=3,
    disk_size="64MiB",
    options=["--disks-per-server", "60", "--shards", "2"],
    has_child_daemons=True,
) as cluster:
    cluster.start_all()
    data = make_data(1, 64 * MIB)
    for index in range(3):
        with cluster.connect_client(timeout_s=60).open(f"/file{index}", "w") as file:
            file.write_at(0, data)
    disk_ids = [disk["id"] for disk in cluster.get_status()["disks"] if disk["server"] == 0]
    selections = [[disk_id] for disk_id in disk_ids] if IS_CONTROL else [["--server", 0]]
    results = [
        cluster.try_run("disk", "drain", *selection, timeout_s=DRAIN_TIMEOUT_S) for selection in selections
    ]
    status = cluster.get_status()
    draining_disks = [disk for disk in status["disks"] if disk["mode"] == "draining"]
    log_event("expected: the drain returns 0")
    log_event(
        f"got: exit code {results[-1][0]}, {results[-1][1][-60:]!r}; {len(draining_disks)} disks are still"
        " draining"
    )
    log_event(f"status: {status['health']}, {status['groups']}")
    log_event(
        "highest utilization of a draining disk:"
        f" {max((disk['utilization'] for disk in draining_disks), default=0)}"
    )
sys.exit(1 if draining_disks else 0)
