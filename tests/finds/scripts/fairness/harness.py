"""Start a private fairfs cluster, run `fairfs bench run` workloads on it, and evaluate their traces."""
import contextlib
import csv
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

KIB = 1 << 10
MIB = 1 << 20
BUILD_DIRECTORY = Path(os.environ["FAIRFS_BUILD"])
SOURCE_DIRECTORY = Path(os.environ["FAIRFS_SOURCE"])
PROGRAM = str(BUILD_DIRECTORY / "bin/fairfs")
IS_CONTROL = "--control" in sys.argv

os.environ["FAIRFS_LIBRARY"] = str(BUILD_DIRECTORY / "lib/libfairfs.so")
sys.path.insert(0, str(SOURCE_DIRECTORY / "python"))


class Request(NamedTuple):
    """One row of trace.csv, with times in seconds from the start of the run."""

    start_s: float
    end_s: float
    byte_count: int
    status: str
    process: int

    @property
    def latency_s(self):
        return self.end_s - self.start_s


class Cluster:
    """A cluster from `fairfs cluster up` in `directory`."""

    def __init__(self, directory, server_count):
        self.directory = directory
        self.server_count = server_count
        self.cluster_directory = directory / "cluster"
        self.config_path = str(self.cluster_directory / "cluster.toml")
        self.environment = os.environ | {"FAIRFS_CONFIG": self.config_path}
        self.mount_points = []

    def run_command(self, *arguments, timeout_s=120, check=True):
        """Run `fairfs ARGUMENTS` against this cluster and return its standard output."""
        result = subprocess.run(
            [PROGRAM, *map(str, arguments)],
            env=self.environment,
            timeout=timeout_s,
            capture_output=True,
            text=True,
            check=False,
        )
        if check and result.returncode != 0:
            print(f"fairfs {arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
            sys.exit(2)
        return result.stdout

    def create_mount(self, name, *options):
        """Mount the file system on a new directory `name` and return its path."""
        mount_point = self.directory / name
        mount_point.mkdir()
        self.run_command("mount", mount_point, *options)
        self.mount_points.append(mount_point)
        return mount_point

    def run_workload(self, jobs, duration_s, *options, **keys):
        """Run the job tables `jobs` for `duration_s` and return each job's requests."""
        document = {"name": "test", "duration_s": duration_s, "seed": 1, **keys, "job": jobs}
        workload_path = self.directory / "workload.toml"
        workload_path.write_text(
            "".join(f"{key} = {format_toml(value)}\n" for key, value in document.items())
        )
        output_directory = Path(tempfile.mkdtemp(dir=self.directory))
        steal_ticks = read_steal_ticks()
        summary = self.run_command(
            "bench",
            "run",
            workload_path,
            "--cluster",
            self.config_path,
            "--output",
            output_directory,
            *options,
            timeout_s=duration_s + 300,
        )
        if os.environ.get("VERBOSE"):
            print(summary)
        print(f"steal time during the run: {(read_steal_ticks() - steal_ticks) / 100:.2f} CPU seconds")
        return read_trace(output_directory / "trace.csv")


@contextlib.contextmanager
def start_cluster(server_count, bandwidth_mib_s=24, disk_size="768MiB", options=()):
    """Yield a Cluster of `server_count` modelled disks in /dev/shm, and remove it afterwards."""
    directory = Path(tempfile.mkdtemp(prefix="fairfs-shares-", dir="/dev/shm"))
    cluster = Cluster(directory, server_count)
    try:
        cluster.run_command(
            "cluster",
            "up",
            "--dir",
            cluster.cluster_directory,
            "--servers",
            server_count,
            "--disk-size",
            disk_size,
            "--disk-model",
            "--set",
            f"disk.bandwidth_mib_s={bandwidth_mib_s}",
            *options,
        )
        yield cluster
    finally:
        for mount_point in cluster.mount_points:
            cluster.run_command("umount", "--force", mount_point, check=False)
        cluster.run_command("cluster", "down", "--dir", cluster.cluster_directory, check=False)
        shutil.rmtree(directory, ignore_errors=True)


def format_toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml(entry)}" for key, entry in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def read_steal_ticks():
    """Return the steal time of the CPUs that this process may use, in ticks of 10 ms."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[8]) for row in rows if row[0] in names)


def read_trace(trace_path):
    requests = defaultdict(list)
    with open(trace_path, newline="") as trace:
        for row in csv.DictReader(trace):
            requests[row["job"]].append(
                Request(
                    int(row["start_us"]) / 1e6,
                    int(row["end_us"]) / 1e6,
                    int(row["bytes"]),
                    row["status"],
                    int(row["process"]),
                )
            )
    requests.pop("bench.verify", None)
    return requests


def compute_rate_mib_s(requests, begin_s, end_s):
    """Return the rate of the successful `requests` that ended in [begin_s, end_s)."""
    byte_count = sum(r.byte_count for r in requests if r.status == "ok" and begin_s <= r.end_s < end_s)
    return byte_count / MIB / (end_s - begin_s)


def compute_latency_s(requests, quantile=1.0, begin_s=0.0):
    """Return the `quantile` of the latencies of the `requests` that ended after `begin_s`."""
    latencies = sorted(r.latency_s for r in requests if r.end_s >= begin_s)
    return latencies[min(int(quantile * len(latencies)), len(latencies) - 1)] if latencies else float("inf")


def print_rates(trace, duration_s, step_s=5):
    for name, requests in sorted(trace.items()):
        rates = " ".join(
            f"{compute_rate_mib_s(requests, begin_s, begin_s + step_s):7.2f}"
            for begin_s in range(0, int(duration_s), step_s)
        )
        failure_count = sum(r.status != "ok" for r in requests)
        print(
            f"{name:12} MiB/s per {step_s} s: {rates} | latency p50 {compute_latency_s(requests, 0.5):.3f} "
            f"p99 {compute_latency_s(requests, 0.99):.3f} max {compute_latency_s(requests):.3f} s"
            + (f" | {failure_count} failed" if failure_count else "")
        )


def report_result(expected, actual, is_bug):
    """Print the comparison and exit with 1 if `is_bug`."""
    print(f"expected: {expected}\ngot:      {actual}\n{'BUG' if is_bug else 'ok'}")
    sys.exit(1 if is_bug else 0)
