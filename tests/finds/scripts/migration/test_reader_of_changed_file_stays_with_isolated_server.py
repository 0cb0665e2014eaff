"""A storage server is cut off from all other servers, but a client still reaches it.

A non-owner's reads of a changed migrated file keep polling that server, although it counts as down and all
data is available elsewhere. --control leaves out the overwrite of one byte.
"""
import time

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event
from harness.users import BOB_UID
from shared_namespaces import SharedNamespaceCluster
from user_client import UserClient, create_file

enter_private_namespaces()
with SharedNamespaceCluster(storage_count=5, client_count=1) as cluster:
    with cluster.use_network_of("c0"):
        bob = UserClient(cluster, BOB_UID, timeout_s=80)
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    data = create_file(cluster, "/input", 64 * MIB, not IS_CONTROL)
    bob.call("open", "/input")
    ranges = [(index * 8 * MIB + 2 * MIB, 4096) for index in range(8)]
    max_latency = 0
    for name in cluster.storage_nodes:
        healthy = max(latency for _, latency in bob.call("time_reads", "/input", ranges))
        cluster.cut_links([name], cluster.daemon_nodes)
        results = bob.call("time_reads", "/input", ranges)
        problems = cluster.get_status()["problems"]
        cluster.restore_links()
        for (offset, length), (result, _) in zip(ranges, results):
            assert isinstance(result, str) or result == data[offset:][:length]
        max_latency = max(max_latency, *(latency for _, latency in results))
        log_event(f"{name} isolated: {healthy:.2f} s, then {[round(entry[1], 2) for entry in results]}")
        log_event(f"  errors: {[result for result, _ in results if isinstance(result, str)]} {problems[:1]}")
        if max_latency > 8:
            break
        time.sleep(2)
        cluster.wait_until_settled()
exit_with_comparison("reads within a few seconds", f"{max_latency:.2f} s", max_latency > 8)
