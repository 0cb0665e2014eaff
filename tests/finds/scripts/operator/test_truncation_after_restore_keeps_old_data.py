"""After a restore, an open with O_TRUNC succeeds but removes nothing if the backup has a truncation to 0.

With --control, the jobs pause during the backup, so it has no unfinished truncation.
With --after-attach, they start when `metadata attach` has returned, and otherwise they wait for it.
"""
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster_support import create_cluster, import_fairfs
from restore_support import load_backup

fairfs = import_fairfs()
PATHS = [f"/checkpoint-{index}" for index in range(16)]
OLD_DATA = b"old " * 25000
NEW_DATA = b"new " * 25


def replace_contents(client, path, data):
    with client.open(path, "w") as file:
        file.write(data)


def rewrite_until_stopped(client, path, stop_event):
    deadline = time.monotonic() + 60
    while not stop_event.is_set() and time.monotonic() < deadline:
        replace_contents(client, path, OLD_DATA)
        time.sleep(random.random() / 50)


with create_cluster() as cluster, ThreadPoolExecutor(len(PATHS)) as executor:
    for _ in range(3):
        cluster.add_server([256], model="{ bandwidth_mib_s = 128, seek_ms = 4.5, flush_ms = 1 }")
    cluster.bootstrap()
    backup_path = cluster.directory / "backup"
    with fairfs.Client(config_path=str(cluster.config_path), timeout_s=60) as client:
        stop_event = threading.Event()
        futures = [executor.submit(rewrite_until_stopped, client, path, stop_event) for path in PATHS]
        time.sleep(1)
        if "--control" not in sys.argv:
            cluster.run("metadata", "backup", backup_path)
        stop_event.set()
        for future in futures:
            future.result()
        if "--control" in sys.argv:
            cluster.run("metadata", "backup", backup_path)
        for path in PATHS:
            replace_contents(client, path, OLD_DATA)
    load_backup(cluster, backup_path)
    with fairfs.Client(config_path=str(cluster.config_path), timeout_s=60) as client:
        if "--after-attach" in sys.argv:
            cluster.run("metadata", "attach")
        futures = [executor.submit(replace_contents, client, path, NEW_DATA) for path in PATHS]
        if "--after-attach" not in sys.argv:
            cluster.run("metadata", "attach")
        for future in futures:
            future.result()
    cluster.wait_until_healthy()
    contents = {path: cluster.run("get", path, "-").stdout.encode() for path in PATHS}
    wrong_files = {path: (len(data), data[-8:]) for path, data in contents.items() if data != NEW_DATA}
    print(f"expected: {len(PATHS)} files of {len(NEW_DATA)} bytes")
    print(f"got: {len(wrong_files)} wrong files, with these sizes and last bytes: {wrong_files}")
sys.exit(1 if wrong_files else 0)
