"""After the only file is truncated to size 0, its space must be free.

The file is written as 1-byte records with gaps, so its index takes most of the space. The control deletes it
instead.
"""
import errno
import multiprocessing
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from storage_cluster import IS_CONTROL, MIB, Cluster, fairfs, log_event

PROCESS_COUNT, THREAD_COUNT, STRIDE, FILL_TIMEOUT_S = 4, 16, 2, 200


def write_until_full(config_path, process_index):
    deadline = time.monotonic() + FILL_TIMEOUT_S

    def write_records(record_index):
        try:
            while time.monotonic() < deadline:
                file.write_at(record_index * STRIDE, b"x")
                record_index += PROCESS_COUNT * THREAD_COUNT
        except OSError as error:
            assert error.errno == errno.ENOSPC, error

    with fairfs.Client(config_path, timeout_s=30).open("/file", "r+") as file, ThreadPoolExecutor(
        THREAD_COUNT
    ) as pool:
        list(pool.map(write_records, range(process_index * THREAD_COUNT, (process_index + 1) * THREAD_COUNT)))


def describe_usage(cluster):
    usage = cluster.get_status()["usage"]
    return f"{usage['free_bytes'] / MIB:.1f} of {usage['capacity_bytes'] / MIB:.1f} MiB free"


with Cluster(2, "64MiB") as cluster, multiprocessing.Pool(PROCESS_COUNT) as processes:
    cluster.start_all()
    client = cluster.connect(timeout_s=30)
    client.open("/file", "w").close()
    processes.starmap(write_until_full, [(cluster.config_path, index) for index in range(PROCESS_COUNT)])
    # The restart writes a checkpoint, so that the outcome does not depend on the time since the last one.
    cluster.kill_daemons(*cluster.storage_daemons)
    cluster.start_daemons(*cluster.storage_daemons)
    time.sleep(5)
    log_event(f"full: {describe_usage(cluster)}")
    client.unlink("/file") if IS_CONTROL else client.open("/file", "w").close()
    time.sleep(20)
    log_event(f"20 s after the file was emptied: {describe_usage(cluster)}")
    failures = []
    for _ in range(3):
        try:
            with client.open("/new", "w") as new_file:
                new_file.write_at(0, bytes(20 * MIB))
            log_event("expected: a write of 20 MiB succeeds; got: success")
            break
        except OSError as error:
            failures.append(error)
            log_event(f"expected: a write of 20 MiB succeeds; got: {error}; {describe_usage(cluster)}")
            time.sleep(3)
sys.exit(1 if failures else 0)
