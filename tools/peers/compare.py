#!/usr/bin/env python3
"""Run workload files on fairfs, Ceph and GlusterFS, on the same block devices. Needs root.

Supports jobs with one shared file and the patterns `interleaved` and `random`.
"""
import argparse
import csv
import json
import math
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from block_devices import create_block_device
from ceph_cluster import CephCluster
from fairfs_cluster import FairfsCluster
from gluster_cluster import GlusterCluster
from processes import run_command

ROOT = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = ROOT / "build/bin"
HOST = "127.1.0.1"  # GlusterFS refuses 127.0.0.1 as a brick's host.
MIB = 1 << 20
NAMESPACE_VARIABLE = "FAIRFS_PEERS_IN_NAMESPACE"


def parse_size(text: str | int) -> int:
    match = re.fullmatch(r"(\d+)(|B|KiB|MiB|GiB)", str(text))
    if not match:
        raise ValueError(f"unsupported size {text!r}")
    return int(match[1]) << {"KiB": 10, "MiB": 20, "GiB": 30}.get(match[2], 0)


def plan_job(job: dict, file_prefix: str) -> dict:
    """Return `job` as peer_load takes it. Ceph stripes it by the size and number of its writers."""
    writer = (
        job
        if job["operation"] == "write"
        else {"processes": 64, "request_size": "1MiB"} | job.get("prepare", {})
    )
    file_count = 3 if job["operation"] == "write" else 1
    return job | {
        "request_size": parse_size(job["request_size"]),
        "file_size": parse_size(job["file_size"]),
        "files": [f"{file_prefix}-{job['name']}-{index}" for index in range(file_count)],
        "stripe_unit": min(parse_size(writer["request_size"]), 4 * MIB),
        "stripe_count": writer["processes"],
        "writer": {
            "operation": "write",
            "pattern": "interleaved",
            "processes": writer["processes"],
            "request_size": parse_size(writer["request_size"]),
            "think_ms": writer.get("think_ms", 0),
        },
    }


def run_on_peer(system: str, cluster: CephCluster | GlusterCluster, workload: dict, file_prefix: str) -> str:
    """Return the trace."""

    def run_load(jobs: list[dict], duration_s: float) -> str:
        plan = {"system": system, "target": str(cluster.target), "duration_s": duration_s, "jobs": jobs}
        return subprocess.run(
            [BINARY_DIRECTORY / "peer_load"],
            input=json.dumps(plan),
            stdout=subprocess.PIPE,
            text=True,
            check=True,
        ).stdout

    jobs = [plan_job(job, file_prefix) for job in workload["job"]]
    run_load(
        [
            {key: value for key, value in job.items() if key != "rate_per_s"} | job["writer"]
            for job in jobs
            if job["operation"] == "read"
        ],
        0,
    )
    cluster.drop_caches()
    return run_load(jobs, workload["duration_s"])


def summarize_trace(trace: str, duration_s: float) -> str:
    rows_by_job: dict[str, list[dict[str, str]]] = {}
    for row in csv.DictReader(trace.splitlines()):
        if row["status"] != "ok":
            raise RuntimeError(f"request failed: {row}")
        rows_by_job.setdefault(row["job"], []).append(row)
    summaries = []
    for name, rows in sorted(rows_by_job.items()):
        byte_count = sum(int(row["bytes"]) for row in rows if int(row["end_us"]) <= duration_s * 1e6)
        latencies_us = sorted(int(row["end_us"]) - int(row["start_us"]) for row in rows)
        p99_ms = latencies_us[math.ceil(0.99 * len(rows)) - 1] / 1e3
        summaries.append(f"{name} {byte_count / duration_s / MIB:.1f} MiB/s, p99 {p99_ms:.1f} ms")
    return "; ".join(summaries)


def measure_system(system: str, workload_path: Path, disk_size: int) -> str:
    workload = tomllib.loads(workload_path.read_text())
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        disk_count, model = workload["cluster"]["servers"], workload["cluster"].get("disk")
        with ThreadPoolExecutor(disk_count) as pool:
            devices = list(
                pool.map(
                    lambda index: create_block_device(
                        stack, BINARY_DIRECTORY, directory / f"disk{index}", disk_size, model
                    ),
                    range(disk_count),
                )
            )
        if system == "fairfs":
            trace = FairfsCluster(stack, directory, BINARY_DIRECTORY, devices).run_workload(workload_path)
        else:
            peers: dict[str, type[CephCluster] | type[GlusterCluster]] = {
                "ceph": CephCluster,
                "gluster": GlusterCluster,
            }
            trace = run_on_peer(
                system, peers[system](stack, directory, HOST, devices), workload, workload["name"]
            )
    return summarize_trace(trace, workload["duration_s"])


def enter_namespaces() -> None:
    """Build the tools, and run this program again where no daemon, port or mount can outlive it."""
    if NAMESPACE_VARIABLE not in os.environ:
        subprocess.run([ROOT / "scripts/install-packages.sh", "peers"], check=True)
        subprocess.run([ROOT / "scripts/build.sh", "fairfs", "model_disk", "peer_load"], check=True)
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--mount",
                "--net",
                "--pid",
                "--fork",
                "--mount-proc",
                "--kill-child",
                sys.executable,
                *sys.argv,
            ],
        )
    run_command("ip", "link", "set", "lo", "up")
    run_command("ip", "address", "add", f"{HOST}/32", "dev", "lo")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument(
        "--systems", nargs="+", choices=["fairfs", "ceph", "gluster"], default=["fairfs", "ceph", "gluster"]
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--disk-size", type=parse_size, default="2GiB")
    arguments = parser.parse_args()
    enter_namespaces()
    for workload_path in arguments.workloads:
        for _ in range(arguments.repeats):
            for system in arguments.systems:
                print(
                    f"{workload_path.stem} {system}:",
                    measure_system(system, workload_path, arguments.disk_size),
                    flush=True,
                )


if __name__ == "__main__":
    main()
