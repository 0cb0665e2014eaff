#!/usr/bin/python3
"""In a network with an MTU of 9000, the path from the metadata leader to one storage server drops packets of
over 1500 bytes. There is no other fault. A client then stores new files.

The control drops no packets.
"""
from control_load import apply_rule
from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data
from shaped_cluster import ShapedCluster

TIMEOUT_S = 45

enter_private_namespaces()
with ShapedCluster(4, 12, "256MiB", shard_count=2) as cluster:
    source_path = cluster.directory / "source"
    source_path.write_bytes(make_data(1, 32 * MIB))
    leader_address = cluster.addresses[cluster.find_leader()]
    if not IS_CONTROL:
        apply_rule(cluster, "storage-1", f"ip saddr {leader_address} meta length > 1500 drop")
    for index in range(4):
        exit_status, output = cluster.try_run("put", source_path, f"/file-{index}", timeout_s=TIMEOUT_S)
        log_event(f"put {index}: exit status {exit_status} {output}")
        if exit_status != 0:
            break
    status = cluster.get_status()
    exit_with_comparison(
        f"each put succeeds within {TIMEOUT_S} s",
        f"exit status {exit_status}; the cluster is {status['health']}, with problems {status['problems']}",
        exit_status != 0,
    )
