"""A job that reads overwritten bytes of a migrated file is charged for the base too, and gets half its limit.

--control leaves out the migration. With --owner the reader owns the file.
"""
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from harness.users import ALICE_UID, BOB_UID
from user_client import UserClient

LIMIT_MIB_S = 8
with SharedCluster(server_count=5) as cluster:
    cluster.run("job", "set", "analysis", "--limit", f"{LIMIT_MIB_S}MiB/s")
    bob = UserClient(cluster, BOB_UID, timeout_s=60, job="analysis")
    cluster.run("pool", "set", "capacity", "--code", "2+2")
    data = make_data(1, 64 * MIB)
    with cluster.connect_client() as client, client.open("/input", "w", permissions=0o644) as file:
        client.set_attributes("/input", uid=BOB_UID if "--owner" in sys.argv else ALICE_UID)
        file.write_at(0, make_data(0, len(data)))
    if not IS_CONTROL:
        cluster.run("migrate", "/input")
    with cluster.connect_client() as client, client.open("/input", "r+") as file:
        file.write_at(0, data)
    bob.call("open", "/input")
    start_time, times = time.monotonic(), []
    while time.monotonic() < start_time + 20:
        offset = (len(times) % 15 + 1) * 4 * MIB
        assert bob.call("read_at", "/input", offset, 4 * MIB) == data[offset : offset + 4 * MIB]
        times.append(time.monotonic())
    times = [entry for entry in times if entry > start_time + 5]
    rate = 4 * (len(times) - 1) / (times[-1] - times[0])
exit_with_comparison(f"{LIMIT_MIB_S} MiB/s", f"{rate:.2f} MiB/s", rate < 0.8 * LIMIT_MIB_S)
