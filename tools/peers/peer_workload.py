"""Runs a workload file on Ceph or GlusterFS through peer_load."""
import json
import re
import subprocess
from pathlib import Path

from ceph_cluster import CephCluster
from gluster_cluster import GlusterCluster

MAX_STRIPE_UNIT = 4 << 20
OUTPUT_FILE_COUNT = 3
DEFAULT_PREPARATION = {"processes": 64, "request_size": "1MiB"}


def parse_size(text: str | int) -> int:
    match = re.fullmatch(r"(\d+)(|B|KiB|MiB|GiB)", str(text))
    if not match:
        raise ValueError(f"unsupported size {text!r}")
    return int(match[1]) << {"KiB": 10, "MiB": 20, "GiB": 30}.get(match[2], 0)


def plan_job(job: dict, settings: dict, output_pool: str) -> tuple[dict, dict]:
    """Return `job` as peer_load takes it, and the job that writes its files before the measurement."""
    is_write = job["operation"] == "write"
    writer = job if is_write else DEFAULT_PREPARATION | job.get("prepare", {})
    write_size = parse_size(writer["request_size"])
    files = {
        "name": job["name"],
        "pool": output_pool if is_write else "data",
        "file_size": parse_size(job["file_size"]),
        "files": [f"{job['name']}-{index}" for index in range(OUTPUT_FILE_COUNT if is_write else 1)],
        "stripe_unit": parse_size(settings.get("load.stripe_unit", min(write_size, MAX_STRIPE_UNIT))),
        "stripe_count": settings.get("load.stripe_count", writer["processes"]),
    }
    measured = {
        "request_size": parse_size(job["request_size"]),
        "client_count": settings.get("load.client_count", 1),
    }
    preparation = {
        "operation": "write",
        "pattern": "interleaved",
        "processes": writer["processes"],
        "request_size": write_size,
        "think_ms": writer.get("think_ms", 0),
    }
    if is_write:
        preparation |= {"processes": 32, "request_size": MAX_STRIPE_UNIT}
    return job | files | measured, files | preparation


def run_workload(
    program: Path, system: str, cluster: CephCluster | GlusterCluster, workload: dict, settings: dict
) -> tuple[str, float]:
    """Return the trace and the Unix time of its start."""

    def run_load(jobs: list[dict], duration_s: float) -> tuple[str, float]:
        plan = {"system": system, "target": str(cluster.target), "duration_s": duration_s, "jobs": jobs}
        start_us, trace = subprocess.check_output([program], input=json.dumps(plan), text=True).split("\n", 1)
        return trace, int(start_us) / 1e6

    output_pool = cluster.output_pool if isinstance(cluster, CephCluster) else "data"
    plans = [plan_job(job, settings, output_pool) for job in workload["job"]]
    overwrites = settings.get("load.overwrites", False)
    run_load([preparation for job, preparation in plans if overwrites or job["operation"] == "read"], 0)
    cluster.drop_caches()
    return run_load([job for job, _ in plans], workload["duration_s"])
