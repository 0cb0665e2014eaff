"""A suspended job whose open file has been deleted must get its data or an error, and its writes must fail.

The job is suspended beyond its session's 20 s, and the file is removed. One member of the file's group is
down at the deletion, and the other restarts afterwards. The control leaves out those two restarts.
"""
import multiprocessing
import os
import signal
import sys
import time

from index_damage import list_holders, restart_in_turn
from storage_cluster import IS_CONTROL, KIB, Cluster, fairfs, log_event, make_data, wait_until

DATA = make_data(1, 256 * KIB)


def run_job(config_path, connection):
    def describe(operation):
        try:
            return operation()
        except OSError as error:
            return f"error: {error}"

    def read_start():
        data = file.read_at(0, 4096)
        return (
            "its data"
            if data == DATA[:4096]
            else f"WRONG: {len(data)} bytes, of which {data.count(0)} are zeros"
        )

    file = fairfs.Client(config_path, timeout_s=10).open("/file", "r+")
    assert file.read_at(0, len(DATA) + 1) == DATA
    connection.send("ready")
    connection.recv()
    results = [
        describe(read_start),
        describe(lambda: f"WRONG: {file.write_at(8192, b'late')} bytes acknowledged"),
    ]
    time.sleep(3)
    connection.send([*results, describe(read_start)])


with Cluster(3) as cluster:
    cluster.start_all()
    connection, job_connection = multiprocessing.Pipe()
    client = cluster.connect()
    with client.open("/file", "w") as new_file:
        new_file.write_at(0, DATA)
    first, second = list_holders(cluster, DATA)
    job = multiprocessing.Process(target=run_job, args=(cluster.config_path, job_connection), daemon=True)
    job.start()
    connection.recv()
    os.kill(job.pid, signal.SIGSTOP)
    try:
        time.sleep(25)
        if not IS_CONTROL:
            cluster.kill_daemons(("storage", second))
            time.sleep(2)
        client.unlink("/file")
        time.sleep(1)
        wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0, 10)
        if not IS_CONTROL:
            restart_in_turn(cluster, [second, first])
        connection.send("continue")
    finally:
        os.kill(job.pid, signal.SIGCONT)
    results = connection.recv() if connection.poll(60) else ["no result within 60 s"]
    job.kill()
    log_event("expected: each read returns the file's data or an error, and the write fails")
    for name, result in zip(("read", "write", "read 3 s later"), results):
        log_event(f"got, {name}: {result}")
sys.exit(1 if any(result.startswith("WRONG") for result in results) else 0)
