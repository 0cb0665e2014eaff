"""A server that is paused for 35 s under load must rejoin with its healthy disks when it resumes.

The bug needs a device operation in flight at the pause, so the script pauses up to ATTEMPT_COUNT times. The
control pauses for 20 s.
"""
import signal
import sys
import threading
import time

from storage_cluster import IS_CONTROL, MIB, Cluster, log_event, make_data, wait_until

PAUSE_S = 20 if IS_CONTROL else 35
WRITER_COUNT, ATTEMPT_COUNT = 16, 3


def write_repeatedly(client, path, stop_event, errors):
    data = make_data(path, 4 * MIB)
    try:
        with client.open(path, "w") as file:
            while not stop_event.is_set():
                file.write_at(0, data)
    except OSError as error:
        errors.append(error)


def pause_under_load(cluster):
    """Return the problems of `status` that name an offline disk."""
    stop_event, errors = threading.Event(), []
    client = cluster.connect(timeout_s=PAUSE_S + 15)
    writers = [
        threading.Thread(target=write_repeatedly, args=(client, f"/file{index}", stop_event, errors))
        for index in range(WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    time.sleep(1)
    cluster.signal_daemons(signal.SIGSTOP, ("storage", 0))
    time.sleep(PAUSE_S)
    cluster.signal_daemons(signal.SIGCONT, ("storage", 0))
    stop_event.set()
    time.sleep(2)
    wait_until(cluster.is_healthy, 10)
    for writer in writers:
        writer.join()
    offline_disks = [problem for problem in cluster.get_status()["problems"] if "offline" in problem]
    log_event(
        f"expected: after a pause of {PAUSE_S} s, all 4 disks of server 0 rejoin and the writes complete"
    )
    log_event(
        f"got: {len(offline_disks)} offline disks {offline_disks[:1]}; {len(errors)} write errors"
        f" {errors[:1]}"
    )
    return offline_disks


with Cluster(2, "128MiB", ["--disks-per-server", "4"]) as new_cluster:
    new_cluster.start_all()
    has_failed = any(pause_under_load(new_cluster) for _ in range(ATTEMPT_COUNT))
sys.exit(1 if has_failed else 0)
