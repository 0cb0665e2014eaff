"""Runs `fairfs bench run` workloads on a cluster, and evaluates their traces."""
import contextlib
import csv
import json
import os
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from harness.cluster import Cluster
from harness.local_cluster import LocalCluster


class Request(NamedTuple):
    """One row of trace.csv, with times in seconds from the start of the run."""

    start_s: float
    end_s: float
    byte_count: int
    status: str
    process: int

    @property
    def latency_s(self) -> float:
        return self.end_s - self.start_s


@contextlib.contextmanager
def start_modelled_cluster(
    server_count: int, bandwidth_mib_s: int, disk_size: str = "768MiB"
) -> Iterator[LocalCluster]:
    """Yield a cluster of `server_count` modelled disks in /dev/shm."""
    options = ["--disk-model", "--set", f"disk.bandwidth_mib_s={bandwidth_mib_s}"]
    with tempfile.TemporaryDirectory(prefix="fairfs-shares-", dir="/dev/shm") as directory:
        with LocalCluster(
            Path(directory), server_count=server_count, disk_size=disk_size, options=options
        ) as cluster:
            yield cluster


def run_workload(
    cluster: Cluster, jobs: list[dict[str, Any]], duration_s: float, **workload_keys: object
) -> dict[str, list[Request]]:
    """Run the job tables `jobs` for `duration_s`, with top-level `workload_keys`. Return their requests."""
    document = {"name": "test", "duration_s": duration_s, "seed": 1, **workload_keys, "job": jobs}
    workload_path = cluster.directory / "workload.toml"
    workload_path.write_text("".join(f"{key} = {format_toml(value)}\n" for key, value in document.items()))
    output_directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    steal_ticks = read_steal_ticks()
    options = ["--cluster", cluster.config_path, "--output", output_directory]
    cluster.run("bench", "run", workload_path, *options, timeout_s=duration_s + 300)
    print(f"steal time during the run: {(read_steal_ticks() - steal_ticks) / 100:.2f} CPU seconds")
    return read_trace(output_directory / "trace.csv")


def format_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_toml(entry)}" for key, entry in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_toml, value)) + "]"
    return json.dumps(value)


def read_steal_ticks() -> int:
    """Return the steal time of the CPUs that this process may use, in ticks of 10 ms."""
    names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(row[8]) for row in rows if row[0] in names)


def read_trace(trace_path: Path) -> dict[str, list[Request]]:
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


def compute_rate_mib_s(requests: list[Request], begin_s: float, end_s: float) -> float:
    """Return the rate of the successful `requests` that ended in [begin_s, end_s)."""
    byte_count = sum(r.byte_count for r in requests if r.status == "ok" and begin_s <= r.end_s < end_s)
    return byte_count / (1 << 20) / (end_s - begin_s)


def compute_latency_s(requests: list[Request], quantile: float = 1.0, begin_s: float = 0.0) -> float:
    """Return the `quantile` of the latencies of the `requests` that ended after `begin_s`."""
    latencies = sorted(r.latency_s for r in requests if r.end_s >= begin_s)
    return latencies[min(int(quantile * len(latencies)), len(latencies) - 1)] if latencies else float("inf")


def print_rates(trace: dict[str, list[Request]], duration_s: float, step_s: int = 5) -> None:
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
