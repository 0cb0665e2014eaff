#!/usr/bin/python3
"""A mount on a link of 8 Mbit/s has 19,000 idle files open for writing when the metadata leader restarts.

One announcement for each file takes 3.2 MiB, or 3.4 s of the link. The control has no restart.
`--files` and `--mbit` (0 is unlimited) select other cases.
"""
import argparse
import itertools
import os
import resource
import threading
import time

from harness.namespace_cluster import enter_private_namespaces
from harness.script import MIB, exit_with_comparison, log_event
from link_load import CubicCluster

parser = argparse.ArgumentParser()
parser.add_argument("--files", type=int, default=19000)
parser.add_argument("--mbit", type=float, default=8)
parser.add_argument("--duration", type=int, default=90)
parser.add_argument("--control", action="store_true")
arguments = parser.parse_args()
OPENER_COUNT, MAX_STALL_S = 40, 45


def start_child(function, *function_arguments):
    """The main process opens nothing on a mount, because each of its subprocesses would wait to flush it."""
    if os.fork() == 0:
        try:
            function(*function_arguments)
            time.sleep(3600)
        finally:
            os._exit(2)


def hold_files(directory):
    directory.mkdir()
    for index in range(arguments.files // OPENER_COUNT):
        os.open(directory / str(index), os.O_CREAT | os.O_WRONLY)
    os.write(write_end, b"x")


def run_probes():
    descriptor = os.open(mount_point / "probe", os.O_CREAT | os.O_WRONLY)
    for index in itertools.count():
        os.pwrite(descriptor, b"x", 0)
        (mount_point / f"probe-{index}").mkdir()
        os.write(write_end, b"x")
        time.sleep(0.2)


def record_probes():
    while os.read(read_end, 1):
        success_times.append(time.monotonic())


enter_private_namespaces()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with CubicCluster(storage_count=3, disk_count=1, disk_size="256MiB") as cluster:
    mount_point = cluster.start_mount("c0")
    read_end, write_end = os.pipe()
    for number in range(OPENER_COUNT):
        start_child(hold_files, mount_point / f"files-{number}")
    for _ in range(OPENER_COUNT):
        os.read(read_end, 1)
    if arguments.mbit:
        cluster.limit_link("c0", arguments.mbit)
    success_times = [time.monotonic()]
    start_child(run_probes)
    threading.Thread(target=record_probes, daemon=True).start()
    time.sleep(5)
    assert len(success_times) > 1, "the mount does not work before the election"
    if not arguments.control:
        leader = cluster.find_leader()
        log_event(f"restarting {leader}")
        cluster.restart(leader)
    for _ in range(arguments.duration // 10):
        sent_bytes, success_count = cluster.get_sent_bytes("c0"), len(success_times)
        time.sleep(10)
        sent_mib = (cluster.get_sent_bytes("c0") - sent_bytes) / MIB
        log_event(f"{len(success_times) - success_count} probes succeeded, {sent_mib:.1f} MiB sent")
    times = [*success_times, time.monotonic()]
    stall_s = max(end - start for start, end in zip(times, times[1:]))
    log_event(f"the cluster is {cluster.get_status()['health']}; log of the mount: {cluster.read_log('c0')}")
    exit_with_comparison(
        f"a write and a mkdir at least every {MAX_STALL_S} s",
        f"none for {stall_s:.0f} s",
        stall_s > MAX_STALL_S,
    )
