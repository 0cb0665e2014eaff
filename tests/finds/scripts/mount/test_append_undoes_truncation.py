"""An O_APPEND write beside a truncation must land before it, or at the new end of the file.

A process on mount A appends lines to a log. Mount B empties the log with `truncate`, as logrotate's
copytruncate does, while one storage server is paused for 0.2 s, which is too short for a failover. B then
reads the log. With --control no server is paused.
"""
import multiprocessing
import os
import threading
import time

from harness.local_cluster import LocalCluster
from harness.processes import pause_processes
from harness.script import IS_CONTROL, exit_with_verdict

LINE = b"x" * 99 + b"\n"
ROUND_COUNT = 20


def append_lines(path, stop_event):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while not stop_event.wait(0.01):
        assert os.write(descriptor, LINE) == len(LINE)


with LocalCluster(server_count=2) as cluster:
    appender_mount, truncater_mount = cluster.start_mount("a"), cluster.start_mount("b")
    storage_pids = cluster.list_daemon_pids("storage")
    path = truncater_mount / "log"
    path.touch()
    stop_event = multiprocessing.Event()
    appender = multiprocessing.Process(target=append_lines, args=(appender_mount / "log", stop_event))
    appender.start()
    descriptor = os.open(path, os.O_WRONLY)
    wrong_count = 0
    for round_index in range(ROUND_COUNT):
        time.sleep(0.3)
        truncater = threading.Timer(0.1, os.ftruncate, (descriptor, 0))
        with pause_processes(*([] if IS_CONTROL else [storage_pids[round_index % 2]])):
            truncater.start()
            time.sleep(0.2)
        truncater.join()
        time.sleep(0.2)
        data = path.read_bytes()
        if b"\0" in data:
            wrong_count += 1
            if wrong_count <= 3:
                print(
                    "after a truncation to 0: expected only whole lines, "
                    f"got {data.count(0)} NUL bytes and then {data.count(LINE)} lines"
                )
    stop_event.set()
    appender.join()
    os.close(descriptor)
    print(f"expected 0 truncations to be undone, got {wrong_count} of {ROUND_COUNT}")
exit_with_verdict(wrong_count != 0)
