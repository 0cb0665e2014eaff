#!/usr/bin/env python3
"""Run workload files on fairfs, Ceph and GlusterFS, on the same block devices. Needs root.

Supports jobs with one shared file and the patterns `interleaved` and `random`.
settings.toml defines the systems, with their use of flash and their erasure code.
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
from typing import NamedTuple

from block_devices import FLASH_MODEL, create_block_devices, set_read_ahead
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
WINDOW_S = 5
NAMESPACE_VARIABLE = "FAIRFS_PEERS_IN_NAMESPACE"
SETTINGS = tomllib.loads(Path(__file__).with_name("settings.toml").read_text())


class Deployment(NamedTuple):
    cluster: FairfsCluster | CephCluster | GlusterCluster
    directory: Path
    histories: dict[str, CounterHistory]  # By the kind of device.


def load_settings(system: str, workload_name: str) -> dict:
    """A system such as `ceph-log-ec` inherits the settings of `ceph` and `ceph-log`."""
    words = system.split("-")
    settings: dict = {}
    for word_count in range(1, len(words) + 1):
        tables = SETTINGS["-".join(words[:word_count])]
        settings |= tables["default"] | tables.get(workload_name, {})
    return settings


def select_settings(settings: dict, prefix: str) -> dict:
    return {name.removeprefix(prefix): value for name, value in settings.items() if name.startswith(prefix)}


def parse_setting(text: str) -> tuple[str, object]:
    name, value = text.split("=", 1)
    return name, json.loads(value) if re.fullmatch(r"\d+|true|false", value) else value


def summarize_trace(trace: str, duration_s: float, skip_s: float = 0) -> str:
    """Ignores the requests that end in the first `skip_s` seconds."""
    rows_by_job: dict[str, list[dict[str, str]]] = {}
    for row in csv.DictReader(trace.splitlines()):
        if row["status"] != "ok":
            raise RuntimeError(f"request failed: {row}")
        if int(row["end_us"]) >= skip_s * 1e6:
            rows_by_job.setdefault(row["job"], []).append(row)
    summaries = []
    for name, rows in sorted(rows_by_job.items()):
        byte_count = sum(int(row["bytes"]) for row in rows if int(row["end_us"]) <= duration_s * 1e6)
        latencies_us = sorted(int(row["end_us"]) - int(row["start_us"]) for row in rows)
        p99_ms = latencies_us[math.ceil(0.99 * len(rows)) - 1] / 1e3
        summaries.append(f"{name} {byte_count / (duration_s - skip_s) / MIB:.2f} MiB/s, p99 {p99_ms:.1f} ms")
    return "; ".join(summaries)


def summarize_windows(trace: str, duration_s: float) -> str:
    byte_counts = [0] * int(duration_s // WINDOW_S)
    slowest_us = 0
    for row in csv.DictReader(trace.splitlines()):
        slowest_us = max(slowest_us, int(row["end_us"]) - int(row["start_us"]))
        if (index := int(row["end_us"]) // (WINDOW_S * 1_000_000)) < len(byte_counts):
            byte_counts[index] += int(row["bytes"])
    rates = " ".join(f"{byte_count / WINDOW_S / MIB:.0f}" for byte_count in byte_counts)
    return f"MiB/s in each {WINDOW_S} s from the start: {rates}; slowest request {slowest_us / 1e6:.1f} s"


def summarize_devices(histories: dict[str, CounterHistory], start_time: float, end_time: float) -> str:
    summaries = []
    for kind, history in histories.items():
        counters = history.get_increase(start_time, end_time)
        read_rate, write_rate, flush_rate = (count / (end_time - start_time) for count in counters)
        summaries.append(
            f"{kind} read {read_rate / MIB:.0f} and write {write_rate / MIB:.0f} MiB/s,"
            f" {flush_rate:.0f} flushes/s"
        )
    return "; ".join(summaries)


def deploy_system(
    stack: ExitStack, system: str, settings: dict, hardware: dict, arguments: argparse.Namespace
) -> Deployment:
    """`hardware` is the `cluster` table of a workload file."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
    count, model = hardware["servers"], None if arguments.unthrottled else hardware.get("disk")
    devices = create_block_devices(stack, BINARY_DIRECTORY, directory, count, arguments.disk_size, model)
    histories = {"disks": CounterHistory(stack, devices)}
    flash_role, code = settings.get("setup.flash"), settings.get("setup.code")
    flash_devices = []
    if flash_role:
        flash_devices = create_block_devices(
            stack, BINARY_DIRECTORY, directory, count, arguments.flash_size, FLASH_MODEL, "flash"
        )
        histories["flash"] = CounterHistory(stack, flash_devices)
    if "load.read_ahead_kib" in settings:
        set_read_ahead(devices, settings["load.read_ahead_kib"])
    options = {
        name: value for name, value in settings.items() if not name.startswith(("load.", "setup.", "tier."))
    }
    if system.startswith("fairfs"):
        fairfs = FairfsCluster(stack, directory, BINARY_DIRECTORY, devices, flash_devices, code)
        return Deployment(fairfs, directory, histories)
    if system == "gluster":
        return Deployment(GlusterCluster(stack, directory, HOST, devices, options), directory, histories)
    ceph = CephCluster(stack, directory, HOST, devices, options, flash_devices, flash_role, code)
    for name, value in select_settings(settings, "tier.").items():
        ceph.set_pool_option("flash", name, value)
    return Deployment(ceph, directory, histories)


def measure_system(system: str, workload_path: Path, arguments: argparse.Namespace) -> str:
    workload = tomllib.loads(workload_path.read_text())
    duration_s = workload["duration_s"] = arguments.duration_s or workload["duration_s"]
    skip_s = workload.get("expect", {}).get("skip_s", 0)
    settings = load_settings(system, workload["name"]) | dict(arguments.settings)
    with ExitStack() as stack:
        cluster, _, histories = deploy_system(stack, system, settings, workload["cluster"], arguments)
        if isinstance(cluster, FairfsCluster):
            trace, start_time = cluster.run_workload(workload_path, duration_s)
        else:
            program = BINARY_DIRECTORY / "peer_load"
            trace, start_time = run_workload(program, system.split("-")[0], cluster, workload, settings)
        summaries = [
            summarize_trace(trace, duration_s, skip_s),
            summarize_devices(histories, start_time + skip_s, start_time + duration_s),
        ]
        if skip_s:
            summaries.append(summarize_windows(trace, duration_s))
        if isinstance(cluster, CephCluster) and cluster.flash_role == "log":
            summaries.append(f"{cluster.count_spilled_bytes() / MIB:.0f} MiB of logs on hard disks")
    return "; ".join(summaries)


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


def add_common_arguments(parser: argparse.ArgumentParser, default_systems: list[str]) -> None:
    parser.add_argument("--systems", nargs="+", choices=list(SETTINGS), default=default_systems)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--disk-size", type=parse_size, default="2GiB")
    parser.add_argument("--flash-size", type=parse_size, default="1GiB", help="each server has one drive")
    parser.add_argument("--unthrottled", action="store_true", help="ignore the model of the hard disks")
    parser.add_argument(
        "--set",
        dest="settings",
        type=parse_setting,
        action="append",
        default=[],
        metavar="NAME=VALUE",
        help="replaces a value in settings.toml",
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", type=Path, nargs="+")
    parser.add_argument("--duration-s", type=float, help="replaces the duration of each workload")
    add_common_arguments(parser, ["fairfs", "ceph", "gluster"])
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
