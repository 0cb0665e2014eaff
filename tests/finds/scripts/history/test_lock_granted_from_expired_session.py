"""Flock() returns success after a partition has ended, while another mount holds the exclusive lock.

The reply to the lock request is lost, and the partition lasts 26 s. With --control it lasts 10 s.
"""
import fcntl
import os
import sys
import threading
import time

from namespace_cluster import Cluster, enter_private_namespaces


def try_lock(descriptor):
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False


def main():
    enter_private_namespaces()
    partition_s = 10 if "--control" in sys.argv else 26
    with Cluster(storage_count=2, client_count=2) as cluster:
        first_path, second_path = cluster.add_mount("c0") / "lock", cluster.add_mount("c1") / "lock"
        first_descriptor = os.open(first_path, os.O_RDWR | os.O_CREAT)
        second_descriptor = os.open(second_path, os.O_RDWR)
        time.sleep(1)
        grant_times = []

        def wait_for_lock():
            fcntl.flock(first_descriptor, fcntl.LOCK_EX)
            grant_times.append(time.monotonic())

        cluster.cut_links(cluster.nodes, ["c0"], is_two_way=False)
        thread = threading.Thread(target=wait_for_lock)
        thread.start()
        time.sleep(partition_s)
        is_second_locked = try_lock(second_descriptor)
        restore_time = time.monotonic()
        cluster.restore_links()
        thread.join(15)
        first_result = (
            f"returned {grant_times[0] - restore_time:.1f} s after the partition" if grant_times else "waits"
        )
        print(f"expected one holder; c1 holds the lock: {is_second_locked}; the flock() of c0 {first_result}")
        has_two_holders = is_second_locked and bool(grant_times)
        os.close(second_descriptor)
        thread.join(15)
        os.close(first_descriptor)
    return 1 if has_two_holders else 0


if __name__ == "__main__":
    sys.exit(main())
