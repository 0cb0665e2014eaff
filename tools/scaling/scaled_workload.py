#!/usr/bin/env python3
"""Print workloads/main-job.toml scaled to a server count, on disks that are slower than the network."""
import argparse
import json
import re
import tomllib
from pathlib import Path
from typing import Any

MAIN_JOB_PATH = Path(__file__).resolve().parents[2] / "workloads/main-job.toml"
DISK_MODEL = {"bandwidth_mib_s": 24, "seek_ms": 4.5, "flush_ms": 1.0}
# On the slower disks, more 1 MiB requests would exceed 1.5 s of their job's share and wait in the clients.
LARGE_REQUEST_PROCESS_FRACTION = 1 / 4


def format_value(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{key} = {format_value(entry)}" for key, entry in value.items()) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value, ensure_ascii=False)


def format_toml(document: dict[str, Any]) -> str:
    return "".join(f"{key} = {format_value(value)}\n" for key, value in document.items())


def scale_job(job: dict[str, Any], factor: float) -> None:
    if "count" in job:
        job["count"] = max(1, round(job["count"] * factor))
        return
    process_fraction = LARGE_REQUEST_PROCESS_FRACTION if job["request_size"] == "1MiB" else 1
    job["processes"] = max(1, round(job["processes"] * factor * process_fraction))
    job["file_size"] = re.sub(r"^\d+", lambda match: f"{int(match[0]) * factor:f}", job["file_size"])
    if "rate_per_s" in job:
        job["rate_per_s"] *= factor


def add_workload_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument(
        "--pattern", choices=("interleaved", "segmented"), default="interleaved", help="of the checkpoint"
    )
    parser.add_argument(
        "--narrow-job",
        nargs=2,
        type=float,
        metavar=("START_S", "STOP_S"),
        help="add a writer of the checkpoint's weight on servers 0 to 2",
    )


def build_narrow_job(checkpoint: dict[str, Any], start_s: float, stop_s: float) -> dict[str, Any]:
    return checkpoint | {
        "name": "narrow",
        "pattern": "interleaved",
        "processes": 96,
        "file_size": "192MiB",
        "servers": [0, 1, 2],
        "start_s": start_s,
        "stop_s": stop_s,
    }


def build_workload(server_count: int, arguments: argparse.Namespace) -> dict[str, Any]:
    workload = tomllib.loads(MAIN_JOB_PATH.read_text())
    for job in workload["job"]:
        scale_job(job, server_count / workload["cluster"]["servers"])
    checkpoint = workload["job"][0]
    checkpoint["pattern"] = arguments.pattern
    if arguments.narrow_job:
        workload["job"].append(build_narrow_job(checkpoint, *arguments.narrow_job))
    del workload["expect"]
    cluster = {"servers": server_count, "disk": DISK_MODEL}
    return workload | {"duration_s": arguments.duration_s, "cluster": cluster}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server_count", type=int)
    add_workload_arguments(parser)
    arguments = parser.parse_args()
    print(format_toml(build_workload(arguments.server_count, arguments)), end="")


if __name__ == "__main__":
    main()
