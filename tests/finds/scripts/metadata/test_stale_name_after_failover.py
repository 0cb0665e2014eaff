"""After a failover, one client sees a removal while a mount that is cut off still shows the removed name.

The mount caches a name and is cut off from the metadata servers. Another client unlinks the name, which waits
for the mount's lease. The leader is killed. A third client's stat gives ENOENT; a later stat through the
mount succeeds. With the argument `find`, the leader stays and the third client uses `fairfs find`. --control
keeps the leader and uses stat.
"""
import os
import signal
import sys
import threading
import time

from local_cluster import (
    IS_CONTROL,
    LocalCluster,
    block_group,
    enter_network_namespace,
    unblock_group,
    wait_until,
)

import fairfs

MOUNT_GID = 4321
ROUND_COUNT = 6
USES_FIND = "find" in sys.argv and not IS_CONTROL
KILLS_LEADER = "find" not in sys.argv and not IS_CONTROL


def run_round(cluster, mount_point, mount_pid, name):
    """Return the delay from the first ENOENT to the start of the last successful stat, or None."""
    remover, observer = fairfs.Client(timeout_s=30), fairfs.Client(timeout_s=30)
    remover.open(name, "w").close()
    observer.stat(name)
    leader = cluster.find_leader()
    time.sleep(1.5)
    os.stat(f"{mount_point}{name}")
    missing_times, present_times, is_stopped = [], [], threading.Event()

    def poll_mount():
        while not is_stopped.is_set():
            start_time = time.monotonic()
            if os.path.exists(f"{mount_point}{name}"):
                present_times.append(start_time)
            time.sleep(0.005)

    def is_name_present():
        if USES_FIND:
            return name in cluster.run_command("find", "/").stdout.split()
        try:
            return observer.stat(name) is not None
        except FileNotFoundError:
            return False

    def poll_library():
        while not missing_times:
            if not is_name_present():
                missing_times.append(time.monotonic())
            time.sleep(0.005)

    block_group(MOUNT_GID, cluster.list_metadata_ports(), mount_pid)
    threads = [threading.Thread(target=poll_mount), threading.Thread(target=remover.unlink, args=(name,))]
    for thread in threads:
        thread.start()
    time.sleep(0.05)
    if KILLS_LEADER:
        os.kill(cluster.get_pid("metadata", leader), signal.SIGKILL)
    poll_library()
    time.sleep(2)
    is_stopped.set()
    unblock_group()
    for thread in threads:
        thread.join()
    if KILLS_LEADER:
        cluster.run_cluster_command("restart", "--metadata", leader)
    wait_until(lambda: cluster.get_status().get("health") == "healthy", 20)
    return (
        present_times[-1] - missing_times[0]
        if present_times and present_times[-1] > missing_times[0]
        else None
    )


def main():
    enter_network_namespace()
    with LocalCluster() as cluster:
        cluster.run_command("mkdir", "/directory")
        mount_point, process = cluster.add_mount("mount", gid=MOUNT_GID)
        delays = [
            run_round(cluster, mount_point, process.pid, f"/directory/file{index}")
            for index in range(ROUND_COUNT)
        ]
    stale_delays = [f"{delay:.2f} s" for delay in delays if delay is not None]
    print("expected: no stat succeeds that starts after another client has got ENOENT")
    print(f"got: such a stat in {len(stale_delays)} of {ROUND_COUNT} rounds, up to {stale_delays} later")
    return 1 if stale_delays else 0


if __name__ == "__main__":
    sys.exit(main())
