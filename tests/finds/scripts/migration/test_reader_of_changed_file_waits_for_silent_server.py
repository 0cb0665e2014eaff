"""One silent storage server stalls a non-owner's reads of a changed migrated file for over 3 s.

--control leaves out the overwrite of one byte.
"""
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event
from harness.users import BOB_UID
from user_client import UserClient, create_file

with SharedCluster(server_count=5) as cluster:
    bob = UserClient(cluster, BOB_UID, timeout_s=40)
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    data = create_file(cluster, "/input", 64 * MIB, not IS_CONTROL)
    bob.call("open", "/input")
    ranges = [(index * 8 * MIB + 2 * MIB, 4096) for index in range(8)]
    latencies = []
    for name in cluster.list_daemons("storage"):
        healthy = max(latency for _, latency in bob.call("time_reads", "/input", ranges))
        with cluster.pause(name):
            results = bob.call("time_reads", "/input", ranges)
        assert [result for result, _ in results] == [data[offset:][:length] for offset, length in ranges]
        latencies.append(max(latency for _, latency in results))
        log_event(f"slowest read: {healthy:.2f} s before, {latencies[-1]:.2f} s with {name} paused")
        time.sleep(2)
        cluster.wait_until_settled()
exit_with_comparison("reads under 3 s", f"{max(latencies):.2f} s", max(latencies) >= 3)
