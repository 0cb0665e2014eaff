"""Overwrites of migrated data that survive `accept-loss` on an online copy turn into EIO an hour later.

The daemons' monotonic clock is stepped to expire the eviction records. --control lets no time pass.
"""
import time

from expiry_support import SteppedClock
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from loss_support import bootstrap_cluster, count_blocks, replace_drives, stop_until_repaired, write_at
from operated_cluster import OperatedCluster


class SteppedCluster(SteppedClock, OperatedCluster):
    pass


with SteppedCluster() as cluster:
    bootstrap_cluster(cluster)
    old, new = ({f"/file-{index}": make_data(f"{index}/{version}", 8 * MIB) for index in range(4)}
                for version in (1, 2))
    cluster.write_files(old)
    cluster.run("migrate", "/")
    write_at(cluster, new)
    stop_until_repaired(cluster, "storage-5")
    replace_drives(cluster, ["storage-3", "storage-4"])
    before = count_blocks(cluster, new, old)
    for _ in range(0 if IS_CONTROL else 3):
        cluster.advance_time(1801)
        time.sleep(4)
        cluster.wait_until_settled()
    after = count_blocks(cluster, new, old)
    is_bug_shown = after["current"] < before["current"]
    exit_with_comparison(f"the outcomes stay {dict(before)}", dict(after), is_bug_shown)
