"""An Append that overlaps another client's truncation to 0 writes at the old end of the file.

One client appends records without zero bytes, and another truncates the file, as logrotate's copytruncate
does. In either order of the two calls, the file then contains no zeros. The appender is paused for 50 ms at
each truncation, as on a busy node; without the pause the race is rarer. With --control, it is paused between
two appends.
"""
import contextlib
import multiprocessing
import os
import signal
import sys
import threading
import time

from cluster_support import IS_CONTROL, report_result, start_cluster

import fairfs

TRUNCATION_COUNT = 150
RECORD = b"x" * 99 + b"\n"


def append_records(mutex, stop_event):
    with fairfs.Client().open("/log", "a") as file:
        while not stop_event.is_set():
            with mutex:
                file.append(RECORD)
            time.sleep(0.001 if IS_CONTROL else 0)


with start_cluster():
    mutex = multiprocessing.Lock() if IS_CONTROL else contextlib.nullcontext()
    stop_event = multiprocessing.Event()
    appender = multiprocessing.Process(target=append_records, args=(mutex, stop_event), daemon=True)
    appender.start()
    zero_counts = []
    with fairfs.Client().open("/log", "a+") as file:
        for _ in range(TRUNCATION_COUNT):
            time.sleep(0.05)
            with mutex:
                os.kill(appender.pid, signal.SIGSTOP)
                timer = threading.Timer(0.05, os.kill, (appender.pid, signal.SIGCONT))
                timer.start()
                file.truncate(0)
                timer.join()
            time.sleep(0.05)
            zero_counts.append(file.read_at(0, 1 << 20).count(0))
    stop_event.set()
    appender.join(60)
print(f"lengths of the runs of zeros: {[count for count in zero_counts if count]}")
name = f"truncations, of {TRUNCATION_COUNT}, after which the file starts with zeros that nobody wrote"
sys.exit(report_result(name, 0, sum(map(bool, zero_counts))))
