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
from contextlib import ExitStack
from pathlib import Path

from block_devices import create_block_devices, set_read_ahead
from ceph_cluster import CephCluster
from device_counters import CounterHistory
from fairfs_cluster import FairfsCluster
from gluster_cluster import GlusterCluster
from peer_workload import parse_size, run_workload
from processes import run_command

ROOT = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = ROOT / "build/bin"
HOST = "127.1.0.1"  # GlusterFS refuses 127.0.0.1 as a brick's host.
MIB = 1 << 20
NAMESPACE_VARIABLE = "FAIRFS_PEERS_IN_NAMESPACE"
PEERS: dict[str, type[CephCluster] | type[GlusterCluster]] = {"ceph": CephCluster, "gluster": GlusterCluster}


def load_settings(system: str, workload_name: str) -> dict:
    tables = tomllib.loads(Path(__file__).with_name("settings.toml").read_text())[system]
    return tables["default"] | tables.get(workload_name, {})


def parse_setting(text: str) -> tuple[str, object]:
    name, value = text.split("=", 1)
    return name, json.loads(value) if re.fullmatch(r"\d+|true|false", value) else value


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
        summaries.append(f"{name} {byte_count / duration_s / MIB:.2f} MiB/s, p99 {p99_ms:.1f} ms")
    return "; ".join(summaries)


def measure_system(system: str, workload_path: Path, arguments: argparse.Namespace) -> str:
    workload = tomllib.loads(workload_path.read_text())
    duration_s = workload["duration_s"] = arguments.duration_s or workload["duration_s"]
    model = None if arguments.unthrottled else workload["cluster"].get("disk")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        devices = create_block_devices(
            stack, BINARY_DIRECTORY, directory, workload["cluster"]["servers"], arguments.disk_size, model
        )
        history = CounterHistory(stack, devices)
        if system == "fairfs":
            fairfs = FairfsCluster(stack, directory, BINARY_DIRECTORY, devices)
            trace, start_time = fairfs.run_workload(workload_path, duration_s)
        else:
            settings = load_settings(system, workload["name"]) | dict(arguments.settings)
            if "load.read_ahead_kib" in settings:
                set_read_ahead(devices, settings["load.read_ahead_kib"])
            options = {name: value for name, value in settings.items() if not name.startswith("load.")}
            peer = PEERS[system](stack, directory, HOST, devices, options)
            trace, start_time = run_workload(BINARY_DIRECTORY / "peer_load", system, peer, workload, settings)
    counters = history.get_increase(start_time, start_time + duration_s)
    return (
        f"{summarize_trace(trace, duration_s)}; devices read {counters.read_bytes / duration_s / MIB:.1f}"
        f" and write {counters.written_bytes / duration_s / MIB:.0f} MiB/s,"
        f" {counters.flush_count / duration_s:.0f} flushes/s"
    )


def enter_namespaces() -> None:
    """Build the tools, and rerun this program where no daemon, port, mount or disk file can outlive it."""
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
    run_command("mount", "-t", "tmpfs", "none", "/dev/shm")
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
    parser.add_argument("--duration-s", type=float, help="replaces the duration of each workload")
    parser.add_argument("--unthrottled", action="store_true", help="ignore the disk model of each workload")
    parser.add_argument(
        "--set",
        dest="settings",
        type=parse_setting,
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="replaces a peer's value in settings.toml",
    )
    arguments = parser.parse_args()
    enter_namespaces()
    for workload_path in arguments.workloads:
        for _ in range(arguments.repeats):
            for system in arguments.systems:
                print(
                    f"{workload_path.stem} {system}:",
                    measure_system(system, workload_path, arguments),
                    flush=True,
                )


if __name__ == "__main__":
    main()
