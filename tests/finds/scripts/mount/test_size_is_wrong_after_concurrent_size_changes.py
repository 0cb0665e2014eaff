"""After two mounts have changed a file's size at the same time, both must have the real size.

One process on each of two mounts makes one call. After both calls have returned, and another 0.5 s, each
process asks for the size with `sendfile` and `lseek(SEEK_END)`. The reference is the length of a `pread`.
There is no fault. With --control the two calls run one after the other.
"""
import multiprocessing
import os
import random
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

DURATION = 60
CASES = [
    ("ftruncate", "append"),
    ("ftruncate", "ftruncate"),
    ("truncate", "pwrite"),
    ("fallocate", "fallocate"),
]
CALLS = {
    "ftruncate": os.ftruncate,
    "truncate": lambda descriptor, offset: os.truncate(f"/proc/self/fd/{descriptor}", offset),
    "fallocate": lambda descriptor, offset: os.posix_fallocate(descriptor, offset, 100),
    "pwrite": lambda descriptor, offset: os.pwrite(descriptor, b"w" * 100, offset),
    "append": lambda descriptor, _: os.pwritev(descriptor, [b"a" * 100], 0, os.RWF_APPEND),
}


def measure_sizes(descriptor, sink):
    sent_length = 0
    while length := os.sendfile(sink, descriptor, sent_length, MIB):
        sent_length += length
    return {
        "sendfile": sent_length,
        "SEEK_END": os.lseek(descriptor, 0, os.SEEK_END),
        "pread": len(os.pread(descriptor, MIB, 0)),
    }


def serve_calls(path, connection):
    descriptor, sink = os.open(path, os.O_RDWR | os.O_CREAT), os.open(os.devnull, os.O_WRONLY)
    while message := connection.recv():
        name, offset, delay = message
        time.sleep(delay)
        connection.send(
            measure_sizes(descriptor, sink) if name == "measure" else CALLS[name](descriptor, offset)
        )


def run_case(mount_points, case, results):
    connections = []
    for mount_point in mount_points:
        connection, worker_connection = multiprocessing.Pipe()
        multiprocessing.Process(
            target=serve_calls, args=(mount_point / "_".join(case), worker_connection)
        ).start()
        connections.append(connection)

    def call(index, name, offset=0):
        connections[index].send((name, offset, 0))
        return connections[index].recv()

    def has_wrong_size():
        return any(len(set(call(index, "measure").values())) != 1 for index in (0, 1))

    end_time = time.monotonic() + DURATION
    round_count = wrong_count = 0
    while time.monotonic() < end_time and wrong_count < 2:
        round_count += 1
        call(0, "ftruncate", 0)
        call(1, "ftruncate", 10)
        assert not has_wrong_size()
        offsets = sorted(random.randrange(1000, 200000) for _ in case)
        for index, name in enumerate(case):
            if IS_CONTROL:
                call(index, name, offsets[index])
            else:
                connections[index].send(
                    (name, offsets[index], random.random() * random.choice([0.0003, 0.003, 0.01]))
                )
        if not IS_CONTROL:
            for connection in connections:
                connection.recv()
        if has_wrong_size():
            time.sleep(0.5)
            if has_wrong_size():
                wrong_count += 1
                print(
                    (
                        f"{list(zip(case, offsets))}: expected equal sizes, got mount A {call(0, 'measure')},"
                        f" mount B {call(1, 'measure')}"
                    ),
                    flush=True,
                )
    for connection in connections:
        connection.send(None)
    results.put((case, wrong_count, round_count))


with LocalCluster() as cluster:
    mount_points = [cluster.start_mount(name) for name in "ab"]
    results = multiprocessing.Queue()
    drivers = [multiprocessing.Process(target=run_case, args=(mount_points, case, results)) for case in CASES]
    for driver in drivers:
        driver.start()
    outcomes = [results.get(timeout=DURATION + 60) for _ in CASES]
    for driver in drivers:
        driver.join()
    for case, wrong_count, round_count in outcomes:
        print(f"{case}: wrong in {wrong_count} of {round_count} rounds")
exit_with_verdict(any(wrong_count for _, wrong_count, _ in outcomes))
