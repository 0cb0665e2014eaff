"""A job reads through a client link of 30 Mbit/s, beside an equal job on an unlimited client.

Four servers have links of 300 Mbit/s. In the control, the slow job paces itself, and its link is unlimited.
"""
import time

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison
from link_mix import Job, compute_rate_mib_s, run_jobs

DURATION_S, SLOW_START_S = 50, 6


def print_link_rates(cluster, start_time):
    time.sleep(max(0, start_time + DURATION_S - 10 - time.time()))
    first_counts = [cluster.get_sent_bytes(node) for node in cluster.storage_nodes]
    time.sleep(10)
    counts = zip(map(cluster.get_sent_bytes, cluster.storage_nodes), first_counts)
    print("RESULT MiB/s of each server:", *(f"{(last - first) / 10 / MIB:.1f}" for last, first in counts))


enter_private_namespaces()
slow_keys = f"start_s = {SLOW_START_S}\n" + ("rate_per_s = 3.5" if IS_CONTROL else "")
jobs = [Job("fast", "c0", "read", 32, "256KiB"), Job("slow", "c1", "read", 16, "1MiB", slow_keys)]
limit_client = None if IS_CONTROL else lambda cluster: cluster.limit_link("c1", 30)
trace = run_jobs(jobs, 300, DURATION_S, 4, prepare=limit_client, run=print_link_rates)
alone_rate = compute_rate_mib_s(trace, "fast", 1, SLOW_START_S)
fast_rate = compute_rate_mib_s(trace, "fast", DURATION_S - 30, DURATION_S)
exit_with_comparison(
    f"the fast job keeps all but 4 of the {alone_rate:.0f} MiB/s that it reads alone",
    f"{fast_rate:.0f} MiB/s in the last 30 s",
    fast_rate < 0.7 * alone_rate,
)
