"""While every read of one device fails, a growing file must be readable from its other copy.

The readers read a header of 4 KiB and the hole after it, which nobody writes.
The disk of server 0 is a preallocated file in ext4 on that device. With --control, it is the device itself.
"""
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

from file_backed_disk import mount_file_system
from index_damage import restart_in_turn
from harness.fault_disk import add_fault_disk
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, log_event, make_data

DURATION_S, WRITER_COUNT = 35, 3


def append_records(file, offsets, deadline):
    while time.monotonic() < deadline:
        file.write_at(next(offsets), b"record\n")


def read_header(file, deadline):
    read_count, errors = 0, []
    while time.monotonic() < deadline:
        read_count += 1
        try:
            file.read_at(0, 8 * KIB)
        except OSError as error:
            errors.append(str(error))
        time.sleep(0.05)
    return read_count, errors


with LocalCluster(server_count=3, disk_size="256MiB", has_child_daemons=True) as cluster:
    with nullcontext(add_fault_disk(cluster, 0)) if IS_CONTROL else mount_file_system(cluster, 0) as device:
        cluster.start_all()
        writer, reader = cluster.connect_client(timeout_s=60), cluster.connect_client(timeout_s=60)
        files = {f"/log{index}": writer.open(f"/log{index}", "w") for index in range(3)}
        for file in files.values():
            file.write_at(0, make_data(0, 4 * KIB))
        restart_in_turn(cluster, [1, 2])  # Server 0 ends as the primary of its groups.
        device.set_fault("read_error")
        deadline = time.monotonic() + DURATION_S
        with ThreadPoolExecutor((WRITER_COUNT + 1) * len(files)) as pool:
            appends = []
            for file in files.values():
                offsets = itertools.count(32 * KIB, 7)
                appends += [pool.submit(append_records, file, offsets, deadline) for _ in range(WRITER_COUNT)]
            reader_files = [reader.open(path) for path in files]
            reads = [pool.submit(read_header, file, deadline) for file in reader_files]
        errors = [error for read in reads for error in read.result()[1]]
        log_event("expected: no read fails, and the disk is offline after 30 s")
        log_event(f"got: {len(errors)} of {sum(read.result()[0] for read in reads)} reads fail: {errors[:1]}")
        log_event(f"errors of the appends: {[error for task in appends if (error := task.exception())]}")
        status = cluster.get_status()
        log_event(f"status: {status['health']} {status['problems']} {status['warnings']}")
        for file in [*files.values(), *reader_files]:
            file.close()
sys.exit(1 if errors else 0)
