"""`disk drain` accepts a drain that cannot finish, because it counts free space in racks that may not take
the data.

Two racks have two servers each, about 60% full. The drained server's data may only go to the other server of
its rack. --control fills the disks to about 30%, so that the data fits.
"""
import os
import sys
import threading
import time

from harness.build import import_fairfs
from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB

fairfs = import_fairfs()
FILE_SIZE = 8 * MIB
OBSERVATION_TIME_S = 45


def overwrite_file(cluster, path, stop_event, record):
    """Overwrite 64 KiB of `path` five times a second, and record errors and the longest latency."""
    with fairfs.Client(config_path=str(cluster.config_path), timeout_s=20) as client, client.open(
        path, "r+"
    ) as file:
        while not stop_event.wait(0.2):
            start_time = time.monotonic()
            try:
                file.write_at(0, os.urandom(64 << 10))
            except OSError as error:
                record["errors"].append(f"overwrite of {path}: {error}")
            record["max_latency_s"] = max(record["max_latency_s"], time.monotonic() - start_time)


def create_files(cluster, stop_event, record):
    """Create and remove a file of 1 MiB twice a second."""
    with fairfs.Client(config_path=str(cluster.config_path), timeout_s=20) as client:
        while not stop_event.wait(0.5):
            try:
                with client.open("/new", "w") as file:
                    file.write_at(0, os.urandom(MIB))
            except OSError as error:
                record["errors"].append(f"write of a new file: {error}")
            client.unlink("/new")


def main():
    with ConfiguredCluster() as cluster:
        for rack in ("a", "a", "b", "b"):
            cluster.add_server([256], rack=rack)
        cluster.bootstrap()
        contents = put_files(cluster, "data", 16 if "--control" in sys.argv else 33, FILE_SIZE)
        time.sleep(1)
        print(cluster.run("df").stdout)
        stop_event, record = threading.Event(), {"errors": [], "max_latency_s": 0}
        threads = [
            threading.Thread(target=overwrite_file, args=(cluster, path, stop_event, record))
            for path in list(contents)[:4]
        ]
        threads.append(threading.Thread(target=create_files, args=(cluster, stop_event, record)))
        for thread in threads:
            thread.start()
        drain = cluster.start_command("drain", "disk", "drain", "--server", 0)
        deadline = time.monotonic() + OBSERVATION_TIME_S
        while drain.poll() is None and time.monotonic() < deadline:
            time.sleep(0.5)
        drain_status = drain.poll()
        print(cluster.run("status").stdout + cluster.run("df").stdout)
        if drain_status is None:
            cluster.stop("drain")
            print(cluster.run("disk", "keep", "--server", 0).stdout)
            time.sleep(10)
            print(cluster.run("status").stdout + cluster.run("df").stdout)
        stop_event.set()
        for thread in threads:
            thread.join()
        print("expected: the drain finishes or is refused, and no application request fails")
        print(
            (
                f"got: exit status {drain_status} after {OBSERVATION_TIME_S} s, output"
                f" {cluster.read_log('drain')!r}, {len(record['errors'])} failed requests, longest overwrite"
                f" {record['max_latency_s']:.1f} s"
            ),
            *sorted(set(record["errors"]))[:6],
            sep="\n  ",
        )
        return 1 if drain_status is None or record["errors"] else 0


sys.exit(main())
