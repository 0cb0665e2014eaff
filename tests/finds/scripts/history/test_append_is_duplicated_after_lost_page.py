"""An append is stored twice if its primary crashes while the secondary has a damaged index page.

The primary is killed while appends are in flight. --control omits the damage, and --no-crash the kill.
--servers=N sets the number of storage servers, and --mount appends with O_APPEND.
"""
import argparse
import os
import re
import struct
import sys
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import library_client as binding
from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

FILE_COUNT, HEADER, RECORD = 60, b"h" * 5000, b"one record\n"


def damage_index_pages(disk_path):
    """Overwrite the RangeHeader of each index page and of its parity, which is a copy for a small page."""
    with open(disk_path, "r+b") as disk:
        pattern = re.escape(struct.pack("<5Q", 0, 1 << 60, 1, 0, len(HEADER)))
        offsets = [match.start() for match in re.finditer(pattern, disk.read())]
        assert offsets, f"{disk_path} has no index page"
        for offset in offsets:
            os.pwrite(disk.fileno(), bytes(64), offset)


def restart_server(cluster, server, while_stopped=lambda: None):
    cluster.kill_processes(server)
    while_stopped()
    cluster.start_daemon(server)
    time.sleep(2)


def main():
    enter_private_namespaces()
    parser = argparse.ArgumentParser(description=__doc__)
    for flag in ("--control", "--no-crash", "--mount"):
        parser.add_argument(flag, action="store_true")
    parser.add_argument("--servers", type=int, default=2)
    arguments = parser.parse_args()
    with TmpfsCluster(arguments.servers, 1, "64MiB") as cluster, ThreadPoolExecutor(FILE_COUNT) as pool:
        client, paths = binding.Client(cluster.config_path), [f"/log{index}" for index in range(FILE_COUNT)]
        files = [client.open_file(path, binding.READ | binding.WRITE | binding.CREATE) for path in paths]
        for file in files:
            file.write_at(0, HEADER)
        if arguments.mount:
            mount_point = cluster.add_mount("c0")
            descriptors = [os.open(f"{mount_point}{path}", os.O_WRONLY | os.O_APPEND) for path in paths]
        restart_server(cluster, "s0")  # A start writes the index pages.
        assert not cluster.wait_until_healthy(30), "the cluster is not healthy after the first restart"
        restart_server(
            cluster, "s0", lambda: arguments.control or damage_index_pages(cluster.directory / "s0.disk"))
        assert not cluster.wait_until_healthy(30), "the cluster is not healthy after the second restart"

        def append_record(index):
            time.sleep(0.1 + index * 0.0002)
            os.write(descriptors[index], RECORD) if arguments.mount else files[index].append_data(RECORD)

        futures = [pool.submit(append_record, index) for index in range(FILE_COUNT)]
        wait(futures, 0.16, FIRST_COMPLETED)
        if not arguments.no_crash:
            restart_server(cluster, "s1", lambda: time.sleep(1))
        for future in futures:
            future.result(90)
        problems = cluster.wait_until_healthy(60)
        counts = [file.read_at(0, 10000, 30000).count(RECORD) for file in files]
        print(f"problems: {problems}; fsck: {cluster.run_command('fsck')}")
    print(f"expected: each of {FILE_COUNT} files has the record of its one append once")
    print(f"got: {counts.count(1)} files have it once, {counts.count(2)} twice")
    return int(counts.count(1) != FILE_COUNT)


if __name__ == "__main__":
    sys.exit(main())
