"""A client is cut off from one storage server. Each of a non-owner's reads of a changed migrated file waits.

Only the first read should wait, for about 2 s. --control leaves out the overwrite of one byte.
--one-range repeats one read, so that no other request finds the server silent.
"""
import sys

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event
from harness.users import BOB_UID
from shared_namespaces import SharedNamespaceCluster
from user_client import UserClient, create_file

enter_private_namespaces()
range_count = 1 if "--one-range" in sys.argv else 8
with SharedNamespaceCluster(storage_count=5, client_count=1) as cluster:
    with cluster.use_network_of("c0"):
        bob = UserClient(cluster, BOB_UID, timeout_s=60)
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    data = create_file(cluster, "/input", 64 * MIB, not IS_CONTROL)
    bob.call("open", "/input")
    ranges = [(index * 8 * MIB + 2 * MIB, 4096) for index in range(range_count)]
    for name in cluster.storage_nodes:
        bob.call("time_reads", "/input", ranges)
        cluster.cut_links([name], ["c0"])
        latencies = []
        for _ in range(6):
            results = bob.call("time_reads", "/input", ranges)
            assert [result for result, _ in results] == [data[offset:][:length] for offset, length in ranges]
            latencies.append(round(max(latency for _, latency in results), 2))
        cluster.restore_links()
        log_event(f"cut off from {name}: the slowest read of each round took {latencies} s")
        if is_bug_shown := min(latencies) > 0.5:
            break
exit_with_comparison("only the first round waits", latencies, is_bug_shown)
