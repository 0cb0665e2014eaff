"""A limited job's 100-byte append delays another job's appends, and leaves zeros if it is killed.

With --control the limited job does not append.
"""
import os
import sys
import threading
import time

from harness.script import IS_CONTROL, exit_with_comparison
from harness import library_client
from harness.local_cluster import LocalCluster

BACKLOG_MIB = 40


def run_limited_job():
    client = library_client.Client(os.environ["FAIRFS_CONFIG"])

    def write_bulk(file):
        while True:
            file.write_at(0, bytes(1 << 20))

    log = client.open_file("/log", 7)
    for file in [client.open_file(f"/bulk{index}", 7) for index in range(BACKLOG_MIB)]:
        threading.Thread(target=write_bulk, args=(file,)).start()
    time.sleep(3)
    while not IS_CONTROL:
        log.append_data(b"s" * 100)


if "--limited" in sys.argv:
    run_limited_job()
    threading.Event().wait()

with LocalCluster(disk_size="512MiB") as cluster:
    cluster.run("job", "set", "slow", "--limit", "1MiB/s")
    log = library_client.Client(cluster.config_path).open_file("/log", 7)
    command = [sys.executable, __file__, "--limited", *sys.argv[1:]]
    cluster.start_process("limited", command, env=cluster.environment | {"FAIRFS_JOB": "slow"})
    delays_s, expected_offset = [], 0
    end_time = time.monotonic() + (30 if IS_CONTROL else 70)
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        offset = log.append_data(b"f" * 100)
        if (delay_s := time.monotonic() - start_time) > 2:
            delays_s.append(round(delay_s, 1))
        if offset != expected_offset and delay_s > 2 and "--wait" not in sys.argv:
            break  # This append has passed a range of the limited job.
        expected_offset = offset + 100
        time.sleep(0.1)
    cluster.kill("limited")
    log.append_data(b"f" * 100)
    log.close()
    zero_count = cluster.read_file("/log").count(0)
exit_with_comparison("0 zeros, no delay over 2 s", f"{zero_count} zeros, delays {delays_s}",
                     zero_count or delays_s)
