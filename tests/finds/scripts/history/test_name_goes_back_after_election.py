"""After the metadata leader is killed, one client sees a new name, and a mount later still gives ENOENT.

The only fault is SIGKILL of the leader. With --control a follower is killed instead.
"""
import os
import sys
import threading
import time

import library_client
from namespace_cluster import Cluster, enter_private_namespaces

ROUND_COUNT = 8


def run_round(cluster, mount_points, creator, observer, number):
    """Return the longest time by which a stat that gave ENOENT started after a stat that found the name."""
    path = f"/directory{number}/name"
    creator.make_directory(f"/directory{number}")
    time.sleep(1.2)
    found_times, missing_times = [], []
    deadline = time.monotonic() + 20

    def poll_library():
        while not found_times and time.monotonic() < deadline:
            try:
                observer.get_attributes(path, timeout_ms=30)
                found_times.append(time.monotonic())
            except OSError:
                time.sleep(0.001)

    def poll_mount(mount_point):
        while time.monotonic() < deadline:
            start_time = time.monotonic()
            try:
                os.stat(f"{mount_point}{path}")
                return
            except FileNotFoundError:
                missing_times.append(start_time)
                time.sleep(0.002)

    threads = [threading.Thread(target=poll_library)]
    threads += [threading.Thread(target=poll_mount, args=[mount_point]) for mount_point in mount_points]
    for thread in threads:
        thread.start()
    leader = cluster.find_leader()
    victim = next(node for node in cluster.metadata_nodes if (node == leader) != ("--control" in sys.argv))
    time.sleep(0.3)
    cluster.kill_processes(victim)
    creator.make_directory(path)
    for thread in threads:
        thread.join()
    cluster.start_daemon(victim)
    cluster.wait_until_healthy(30)
    return max(missing_times) - found_times[0]


def main():
    enter_private_namespaces()
    with Cluster(storage_count=2, client_count=4) as cluster:
        mount_points = [cluster.add_mount(node) for node in cluster.client_nodes]
        creator, observer = library_client.Client(cluster.config_path), library_client.Client(
            cluster.config_path
        )
        delays = [
            run_round(cluster, mount_points, creator, observer, number) for number in range(ROUND_COUNT)
        ]
    violations = [f"{delay * 1000:.0f} ms" for delay in delays if delay > 0]
    print(
        "expected no ENOENT from a stat that starts after another stat has found the name; got it in "
        f"{len(violations)} of {ROUND_COUNT} rounds, up to {violations} later"
    )
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
