"""A metadata request that a client sends while it probes a silent leader waits 6 s.

The client is cut off from the leader, or with --pause the leader is paused. With --control, the client has no
earlier request in flight, so no probe precedes the measured request.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.library_client import Client, LibraryError
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison

MAX_DURATION_S = 4


def measure_mkdir(path, timeout_ms=30_000):
    start_time = time.monotonic()
    try:
        client.make_directory(path, timeout_ms=timeout_ms)
    except LibraryError as error:
        print(f"mkdir {path} failed ({error.error_class}): {error}")
    return round(time.monotonic() - start_time, 2)


enter_private_namespaces()
cluster = NamespaceCluster(storage_count=3, client_count=1, uses_tmpfs=True)
with cluster, ThreadPoolExecutor() as pool:
    with cluster.use_network_of("c0"):
        client = Client(cluster.config_path)
    leader = cluster.find_leader()
    client.make_directory("/before")
    if "--pause" in sys.argv:
        cluster.cleanup.enter_context(cluster.pause(leader))
    else:
        cluster.cut_links(["c0"], [leader])
    if not IS_CONTROL:
        first = pool.submit(measure_mkdir, "/first")
        time.sleep(0.9)
    limited = pool.submit(measure_mkdir, "/limited", MAX_DURATION_S * 1000)
    duration_s = measure_mkdir("/second")
    limited.result()
    if not IS_CONTROL:
        print(f"the earlier mkdir took {first.result()} s")
    exit_with_comparison(f"under {MAX_DURATION_S} s", f"{duration_s} s", duration_s >= MAX_DURATION_S)
