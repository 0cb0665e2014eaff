"""An O_APPEND write that overlaps a truncation to 0 lands at the end of file from before the truncation.

One process appends records of 700,000 bytes to a log through a mount. Another truncates the log to 0 bytes,
as logrotate's copytruncate does. In every serial order of these calls the file consists of whole records.
--control pauses the appender during each truncation.
"""
import os
import random
import sys
import threading
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL
from harness.waiting import poll_until

TRUNCATION_COUNT = 200
RECORD = b"x" * 699_999 + b"\n"


def count_damaged_truncations(append_path, truncate_path):
    descriptor = os.open(append_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    is_stopped = threading.Event()
    append_mutex = threading.Lock()
    append_count = 0

    def append_records():
        nonlocal append_count
        while not is_stopped.is_set():
            with append_mutex:
                os.write(descriptor, RECORD)
                append_count += 1
            time.sleep(0.0005)

    appender = threading.Thread(target=append_records, daemon=True)
    appender.start()
    damaged_count = 0
    for index in range(TRUNCATION_COUNT):
        # The second record enters a new segment, which makes its append take longer.
        with append_mutex:
            os.truncate(truncate_path, 0)
            expected_count = append_count + 1
        poll_until(lambda: append_count >= expected_count, 10, interval_s=0.0002)
        time.sleep(random.uniform(0, 0.01))
        if IS_CONTROL:
            with append_mutex:
                os.truncate(truncate_path, 0)
        else:
            os.truncate(truncate_path, 0)
        expected_count = append_count + 1
        poll_until(lambda: append_count >= expected_count, 10, interval_s=0.001)
        with append_mutex, open(truncate_path, "rb") as file:
            contents = file.read()
        if zero_count := contents.count(0):
            damaged_count += 1
            if damaged_count <= 3:
                first_length = contents.index(b"\n") + 1 - zero_count
                print(f"  truncation {index}: {zero_count} zeros, then a record of {first_length} bytes")
    is_stopped.set()
    appender.join()
    os.close(descriptor)
    return damaged_count


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        first_mount = cluster.start_mount("first", is_warm=False)
        second_mount = cluster.start_mount("second", is_warm=False)
        print(f"expected: no zero byte in the log after any of {TRUNCATION_COUNT} truncations")
        damaged_count = count_damaged_truncations(first_mount / "log", second_mount / "log")
        print(f"got: zeros after {damaged_count} truncations")
    return 1 if damaged_count else 0


if __name__ == "__main__":
    sys.exit(main())
