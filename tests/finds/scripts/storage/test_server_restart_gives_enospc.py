"""While a server restarts, writes must wait. They must not fail with ENOSPC while two servers have space.

Server 2 has a small disk, which is full. Servers 0 and 1 are over 80% empty. The control leaves out the
restart.
"""
import errno
import sys
import threading
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, log_event, make_data

DOWNTIME_S = 8
data = make_data(1, MIB)


def fill_server(cluster, client):
    client.make_directory("/pinned")
    cluster.try_run("layout", "set", "/pinned", "--servers", "0,2")
    with client.open("/pinned/file", "w") as file:
        try:
            for index in range(1000):
                file.write_at(index * MIB, data)
        except OSError as error:
            assert error.errno == errno.ENOSPC, error


def write_repeatedly(write, stop_event, errors):
    index = 0
    while not stop_event.wait(0.2):
        try:
            write(index := index + 1)
        except OSError as error:
            errors.append(str(error))


def create_file(index):
    with client.open(f"/new{index}", "w") as file:
        file.write_at(0, data[:4096])


with LocalCluster(server_count=3, disk_size="1GiB", has_child_daemons=True) as cluster:
    cluster.edit_config('"storage-2/disk-0", size = 1073741824', '"storage-2/disk-0", size = 67108864')
    for server in range(3):
        cluster.get_disk_path(server).unlink()
    cluster.start_all()
    client = cluster.connect_client(timeout_s=60)
    fill_server(cluster, client)
    time.sleep(1)
    existing_file = client.open("/existing", "w")
    existing_file.write_at(0, data * 16)
    log_event("\n" + cluster.try_run("df")[1])

    writes = {
        "create": create_file,
        "overwrite": lambda index: existing_file.write_at(index % 16 * MIB, data),
    }
    errors, stop_event = {name: [] for name in writes}, threading.Event()
    writers = [
        threading.Thread(target=write_repeatedly, args=(writes[name], stop_event, errors[name]))
        for name in writes
    ]
    for writer in writers:
        writer.start()
    time.sleep(1)
    if not IS_CONTROL:
        cluster.kill("storage-1")
    time.sleep(DOWNTIME_S)
    cluster.start_daemons("storage-1")
    time.sleep(3)
    stop_event.set()
    for writer in writers:
        writer.join()
    existing_file.close()
    log_event("expected: no write fails")
    for name, messages in errors.items():
        log_event(f"got: {name}: {len(messages)} failures {messages[:1]}")
sys.exit(1 if any(errors.values()) else 0)
