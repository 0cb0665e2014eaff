"""A mount must have the real size after its own call was overtaken by another mount's size change.

Mount C has the file open, and is paused for 1.6 s, less than its lease. A call on mount A takes effect and
waits for C. Meanwhile mount B changes the size. After all calls have returned, A asks for the size. With
--control C is not paused.
"""
import concurrent.futures
import os
import time

from harness.local_cluster import LocalCluster
from harness.processes import pause_processes
from harness.script import IS_CONTROL, MIB, exit_with_verdict

CASES = {
    "pwrite_then_ftruncate": (lambda descriptor: os.pwrite(descriptor, b"a", 9999), 5000),
    "fallocate_then_ftruncate": (lambda descriptor: os.posix_fallocate(descriptor, 0, 5000), 10000),
    "ftruncate_then_ftruncate": (lambda descriptor: os.ftruncate(descriptor, 5000), 10000),
}

with LocalCluster() as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
    mount_points = [cluster.start_mount(name) for name in "abc"]
    sink = os.open(os.devnull, os.O_WRONLY)
    is_wrong = False
    for name, (first_call, expected_size) in CASES.items():
        (mount_points[0] / name).write_bytes(b"x")
        descriptors = [
            os.open(mount_point / name, flags)
            for mount_point, flags in zip(mount_points, (os.O_RDWR, os.O_RDWR, os.O_RDONLY))
        ]
        time.sleep(1.5)
        with pause_processes(*([] if IS_CONTROL else [cluster.mount_processes[mount_points[2]].pid])):
            calls = [pool.submit(first_call, descriptors[0])]
            time.sleep(0.2)
            calls.append(pool.submit(os.ftruncate, descriptors[1], expected_size))
            time.sleep(1.4)
        for call in calls:
            call.result()
        time.sleep(1)
        sizes = {
            "sendfile": os.sendfile(sink, descriptors[0], 0, MIB),
            "SEEK_END": os.lseek(descriptors[0], 0, os.SEEK_END),
            "pread": len(os.pread(descriptors[0], MIB, 0)),
        }
        print(f"{name}: expected {expected_size}, got {sizes}")
        is_wrong |= len(set(sizes.values())) != 1
        for descriptor in descriptors:
            os.close(descriptor)
exit_with_verdict(is_wrong)
