"""A locked disk must join as soon as it can be opened, also if the order of the server's disks has changed.

Server 0 is down until its data has been copied elsewhere. Its two disks then have each other's paths, as
/dev/sdb and /dev/sdc can after a reboot, and one is locked for 3 s. The control keeps the paths.
"""
import fcntl
import sys
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, log_event, make_data, wait_until

with Cluster(3, "128MiB", ["--disks-per-server", "2"]) as cluster:
    cluster.start_all()
    with cluster.connect().open("/file", "w") as file:
        file.write_at(0, make_data(1, 32 * MIB))
    late_disk = next(disk for disk in cluster.get_status()["disks"] if disk["server"] == 0)
    cluster.kill_daemons(("storage", 0))
    time.sleep(3)
    wait_until(lambda: cluster.get_status()["groups"]["degraded"] == 0, 40)
    with open(late_disk["path"], "rb") as locked_file:
        fcntl.flock(locked_file, fcntl.LOCK_EX)
        if not IS_CONTROL:
            first, second, temporary = (cluster.get_disk_path(0, slot) for slot in range(3))
            first.rename(temporary)
            second.rename(first)
            temporary.rename(second)
        cluster.start_daemons(("storage", 0))
        time.sleep(3)
    time.sleep(5)
    status = cluster.get_status()
    active_ids = [disk["id"] for disk in status["disks"] if disk["mode"] == "active" and disk["is_up"]]
    log_event(f"expected: disk {late_disk['id']} is active again")
    log_event(f"got: active disks {active_ids}; {status['health']} {status['problems']} {status['warnings']}")
sys.exit(0 if late_disk["id"] in active_ids else 1)
