"""`fairfs remount` must not affect the atomicity of appends.

Each of three mounts has one process that appends with O_APPEND and one that appends with RWF_APPEND. No
write-behind is used, and there is no fault. The mounts are restarted in turn. With --control they are not
restarted.
"""
import itertools
import multiprocessing
import os
import random
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

DURATION = 35
WRITER_COUNT = 6


def build_line(writer_index, sequence):
    return b"%d:%06d:" % (writer_index, sequence) + b"x" * (sequence % 50)


def append_lines(path, writer_index, acknowledged_counts, is_stopped):
    uses_call_flag = writer_index % 2 == 1
    descriptor = os.open(path, os.O_RDWR | (0 if uses_call_flag else os.O_APPEND))
    while not is_stopped.value:
        line = build_line(writer_index, acknowledged_counts[writer_index]) + b"\n"
        assert os.pwritev(descriptor, [line], 0, os.RWF_APPEND if uses_call_flag else 0) == len(line)
        acknowledged_counts[writer_index] += 1
        time.sleep(random.random() * 0.03)


with LocalCluster() as cluster:
    mount_points = [cluster.start_mount(name) for name in "abc"]
    (mount_points[0] / "log").touch()
    acknowledged_counts, is_stopped = multiprocessing.RawArray("i", WRITER_COUNT), multiprocessing.RawValue(
        "b", False
    )
    writers = [
        multiprocessing.Process(
            target=append_lines,
            args=(mount_points[index // 2] / "log", index, acknowledged_counts, is_stopped),
        )
        for index in range(WRITER_COUNT)
    ]
    for writer in writers:
        writer.start()
    end_time = time.monotonic() + DURATION
    remount_count = 0
    for mount_point in itertools.takewhile(
        lambda _: time.monotonic() < end_time, itertools.cycle(mount_points)
    ):
        time.sleep(0.5)
        if not IS_CONTROL:
            cluster.run("remount", mount_point)
            remount_count += 1
    is_stopped.value = True
    for writer in writers:
        writer.join(30)
        assert writer.exitcode == 0, f"writer exit code {writer.exitcode}"
    stored_lines = set(cluster.read_file("/log").split(b"\n"))
    lost_count = sum(
        build_line(index, sequence) not in stored_lines
        for index in range(WRITER_COUNT)
        for sequence in range(acknowledged_counts[index])
    )
    print(
        f"expected 0 lost or damaged lines, got {lost_count} of {sum(acknowledged_counts)} in"
        f" {remount_count} remounts"
    )
exit_with_verdict(lost_count != 0)
