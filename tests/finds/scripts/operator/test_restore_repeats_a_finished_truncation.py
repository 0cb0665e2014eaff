"""A restore repeats the truncations that were pending at the backup, and erases what was written after them.

Threads rewrite their files with O_TRUNC during the backup. --control stops them before the backup.
"""
import os
import sys
import threading
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files

fairfs = import_fairfs()
FILE_COUNT = 48
FILE_SIZE = 1000


def write_file(client, path, mode):
    data = os.urandom(FILE_SIZE)
    with client.open(path, mode) as file:
        file.write_at(0, data)
    return data


def rewrite_until_stopped(client, path, stop_event):
    while not stop_event.is_set():
        write_file(client, path, "w")


def main():
    paths = [f"/state-{index}" for index in range(FILE_COUNT)]
    with ConfiguredCluster() as cluster:
        for _ in range(3):
            cluster.add_server([128])
        cluster.bootstrap()
        with fairfs.Client(config_path=str(cluster.config_path)) as client:
            stop_event = threading.Event()
            threads = [
                threading.Thread(target=rewrite_until_stopped, args=(client, path, stop_event))
                for path in paths
            ]
            for thread in threads:
                thread.start()
            time.sleep(1)
            if "--control" in sys.argv:
                stop_event.set()
                time.sleep(2)
            cluster.run("metadata", "backup", cluster.directory / "backup")
            stop_event.set()
            for thread in threads:
                thread.join()
            contents = {path: write_file(client, path, "r+") for path in paths}

        cluster.erase_metadata()
        cluster.run("metadata", "restore", cluster.directory / "backup")
        cluster.start_all("metadata")
        cluster.start_all("storage")
        cluster.run("metadata", "attach")
        cluster.wait_until_healthy()
        time.sleep(2)
        differences = compare_files(cluster, contents)
        print(
            f"expected: all {FILE_COUNT} files keep the data that was written to their first segment after"
            " the backup"
        )
        print(f"got: {len(differences)} files differ", *differences[:4], sep="\n  ")
        return 1 if differences else 0


sys.exit(main())
