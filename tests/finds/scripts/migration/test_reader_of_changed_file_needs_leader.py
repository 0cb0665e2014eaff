"""Without a metadata leader, a non-owner cannot read an open, changed migrated file.

The reader has already read from the same segment. --control leaves out the overwrite of one byte.
"""
from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event
from harness.users import BOB_UID
from user_client import UserClient, create_file

with SharedCluster(server_count=5) as cluster:
    bob = UserClient(cluster, BOB_UID, timeout_s=5)
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    # The base's id chooses the server for each 16 MiB, so one file may use only one server.
    paths = [f"/f{index}" for index in range(4)]
    contents = {path: create_file(cluster, path, 32 * MIB, not IS_CONTROL) for path in paths}
    for path, data in contents.items():
        bob.call("open", path)
        assert bob.call("read_at", path, 0, 2 * MIB) == data[: 2 * MIB]
    failure_count = 0
    with cluster.pause(*cluster.list_daemons("metadata")):
        for path, data in contents.items():
            result, latency = bob.call("time_read", path, 18 * MIB, 4096)
            is_correct = result == data[18 * MIB :][:4096]
            failure_count += not is_correct
            log_event(f"{path}: {'the data' if is_correct else result[:200]} after {latency:.2f} s")
exit_with_comparison("0 failed reads", failure_count, failure_count)
