"""After `rebalance`, a replaced disk must have its chunks. Takes the leader's delay of 30 s."""
import json

from damaged_chunks import start_cluster_with_file
from harness.script import MIB, exit_with_verdict, make_data, report_difference
from harness.waiting import wait_until

with start_cluster_with_file(7, make_data(1, 64 * MIB)) as cluster:
    cluster.wipe("storage-0")
    cluster.start_daemons("storage-0")
    wait_until(lambda: cluster.get_status()["stripes"]["repaired_bytes"] > 0)
    cluster.wait_until_healthy()
    cluster.run("rebalance", timeout_s=200)
    disks = json.loads(cluster.run("df", "--json").stdout)["disks"]
    new_disk = [disk for disk in disks if disk["pool"] == "capacity"][-1]
    has_chunks = new_disk["capacity_bytes"] - new_disk["free_bytes"] > 4 * MIB
    actual = has_chunks, cluster.get_status()["stripes"]["incomplete_member_count"]
    exit_with_verdict(report_difference("chunks on the new disk, and unfinished moves", (True, 0), actual))
