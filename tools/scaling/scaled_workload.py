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


def build_workload(server_count: int, duration_s: float) -> dict[str, Any]:
    workload = tomllib.loads(MAIN_JOB_PATH.read_text())
    for job in workload["job"]:
        scale_job(job, server_count / workload["cluster"]["servers"])
    del workload["expect"]
    return workload | {"duration_s": duration_s, "cluster": {"servers": server_count, "disk": DISK_MODEL}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server_count", type=int)
    parser.add_argument("--duration-s", type=float, default=30)
    arguments = parser.parse_args()
    print(format_toml(build_workload(arguments.server_count, arguments.duration_s)), end="")


if __name__ == "__main__":
    main()
