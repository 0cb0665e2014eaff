"""Runs a workload file on mounts, with one real process and plain system calls for each of its processes.

Supports `interleaved` writers of rotating shared files, and `random` readers with `rate_per_s`.
"""
import itertools
import multiprocessing
import os
import pickle
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path
from typing import Any

from peer_workload import parse_size

START_DELAY_S = 3  # For all processes to start.
Request = tuple[float, float]  # The start and end time.


def write_checkpoints(
    job: dict, rank: int, directory: Path, end_time: float, finished_counts: list[Synchronized]
) -> Iterator[Request]:
    request_size, file_size = parse_size(job["request_size"]), parse_size(job["file_size"])
    data = random.Random(rank).randbytes(request_size)
    for index, finished_count in enumerate(finished_counts):
        start_time = time.monotonic()
        descriptor = os.open(directory / str(index), os.O_RDWR | os.O_CREAT, 0o644)
        for offset in range(rank * request_size, file_size, job["processes"] * request_size):
            if start_time >= end_time:
                return
            assert os.pwrite(descriptor, data, offset) == request_size
            yield start_time, (start_time := time.monotonic())
        os.close(descriptor)
        with finished_count.get_lock():
            finished_count.value += 1
            is_last = finished_count.value == job["processes"]
        if is_last and index > 0:
            os.unlink(directory / str(index - 1))
    raise RuntimeError(f"the run needs more than {len(finished_counts)} files")


def read_randomly(
    job: dict, directory: Path, contents: bytes, arrivals: list[tuple[float, int]], next_index: Synchronized
) -> Iterator[Request]:
    request_size = parse_size(job["request_size"])
    descriptor = os.open(directory / "input", os.O_RDONLY)
    while True:
        with next_index.get_lock():
            index = next_index.value
            next_index.value += 1
        if index >= len(arrivals):
            return
        arrival_time, offset = arrivals[index]
        time.sleep(max(arrival_time - time.monotonic(), 0))
        assert os.pread(descriptor, request_size, offset) == contents[offset : offset + request_size]
        yield arrival_time, time.monotonic()


def run_job(job: dict, directories: list[Path], start_time: float, duration_s: float) -> list[Request]:
    """Return the requests of all processes, with times relative to `start_time`."""
    counters: list[Any] = [multiprocessing.Value("i", 0) for _ in range(1000)]
    if job["operation"] == "read":
        generator = random.Random(1)
        contents = generate_input(job)
        gaps = (generator.expovariate(job["rate_per_s"]) for _ in range(int(job["rate_per_s"] * duration_s)))
        offsets = range(0, len(contents), parse_size(job["request_size"]))
        arrivals = [(start_time + time_s, generator.choice(offsets)) for time_s in itertools.accumulate(gaps)]
    results: multiprocessing.SimpleQueue = multiprocessing.SimpleQueue()

    def run_process(rank: int) -> None:
        directory = directories[rank % len(directories)]
        time.sleep(start_time - time.monotonic())
        try:
            if job["operation"] == "read":
                results.put(list(read_randomly(job, directory, contents, arrivals, counters[0])))
            else:
                results.put(list(write_checkpoints(job, rank, directory, start_time + duration_s, counters)))
        except Exception as error:
            results.put(error)

    for rank in range(job["processes"]):
        multiprocessing.get_context("fork").Process(target=run_process, args=(rank,), daemon=True).start()
    requests = []
    for _ in range(job["processes"]):
        if isinstance(result := results.get(), Exception):
            raise result
        requests += [(start - start_time, end - start_time) for start, end in result]
    return requests


def generate_input(job: dict) -> bytes:
    return random.Random(1).randbytes(parse_size(job["file_size"]))


def run_workload(workload: dict, mounts: list[Path]) -> str:
    """Return the trace. Each job runs in a new program, because its identity is in its environment."""
    for job in workload["job"]:
        (mounts[0] / job["name"]).mkdir()
        if job["operation"] == "read":
            (mounts[0] / job["name"] / "input").write_bytes(generate_input(job))
    start_time = time.monotonic() + START_DELAY_S
    programs = []
    for job in workload["job"]:
        arguments = (job, [mount / job["name"] for mount in mounts], start_time, workload["duration_s"])
        command = [sys.executable, __file__, pickle.dumps(arguments).hex()]
        environment = os.environ | {"FAIRFS_JOB": job["name"]}
        programs.append(subprocess.Popen(command, stdout=subprocess.PIPE, env=environment))
    rows = ["job,bytes,start_us,end_us,status"]
    for job, program in zip(workload["job"], programs):
        rows += [
            f"{job['name']},{parse_size(job['request_size'])},{start * 1e6:.0f},{end * 1e6:.0f},ok"
            for start, end in pickle.loads(program.communicate()[0])
        ]
    return "\n".join(rows)


if __name__ == "__main__":
    pickle.dump(run_job(*pickle.loads(bytes.fromhex(sys.argv[1]))), sys.stdout.buffer)
