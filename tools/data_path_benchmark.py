#!/usr/bin/env python3
"""Measure the data path on memory-backed disks, and print one line for each case (docs/performance.md)."""
import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
SHORT_RUN = "duration_s=4"

# Each case is a label, a workload and its overrides.
SUITES: dict[str, list[tuple[str, ...]]] = {
    "cpu": [(name, f"unthrottled-{name}") for name in ("write", "read", "latency")],
    "stripe-unit": [
        *(
            (f"checkpoint {unit}", "main-job-small", SHORT_RUN, f"job.0.stripe_unit={unit}")
            for unit in ("64KiB", "256KiB", "1MiB")
        ),
        *(
            (f"restart {unit}", "restart-read-small", SHORT_RUN, f"job.0.stripe_unit={unit}")
            for unit in ("64KiB", "1MiB")
        ),
        *(
            (
                f"large {unit}",
                "unthrottled-write",
                "job.0.processes=64",
                "job.0.request_size=1MiB",
                f"job.0.stripe_unit={unit}",
            )
            for unit in ("64KiB", "1MiB")
        ),
    ],
    "in-place": [
        (policy, "main-job-small", SHORT_RUN, f"cluster.policy={policy}")
        for policy in ("arrival", "in_place")
    ],
    "forwarding": [
        ("checkpoint", "main-job-small", SHORT_RUN),
        ("24 disks", "checkpoint-many-disks", SHORT_RUN),
    ],
}


def run_workload(program: Path, workload: str, overrides: tuple[str, ...]) -> str:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(
            [
                program,
                "bench",
                "run",
                ROOT / f"workloads/{workload}.toml",
                "--disk-dir",
                "/dev/shm",
                "--output",
                directory,
                *(f"--set={override}" for override in overrides),
            ],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        report = json.loads(Path(directory, "report.json").read_text())
    jobs = [
        f"{job['name']} {job['mib_s']:.0f} MiB/s "
        f"p50 {job['latency_ms']['p50']:.3g} p99 {job['latency_ms']['p99']:.3g} ms"
        for job in report["jobs"]
    ]
    usage = report["usage"]
    return (
        f"{'; '.join(jobs)}; cores {usage['storage_cores']:.1f} storage {usage['benchmark_cores']:.1f} client"
    )


def run_one_client(binary_directory: Path) -> None:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:

        def control_cluster(*arguments: str) -> None:
            subprocess.run(
                [binary_directory / "fairfs", "cluster", *arguments, "--dir", directory],
                check=True,
                stdout=subprocess.DEVNULL,
            )

        try:
            control_cluster("up", "--servers", "24", "--disk-size", "896MiB")
            # With sparse files, the servers' page allocations would be the bottleneck, and not the client.
            control_cluster("down")
            for path in Path(directory).glob("storage-*/disk-0"):
                with path.open("r+b") as disk:
                    os.posix_fallocate(disk.fileno(), 0, path.stat().st_size)
            control_cluster("up")
            for thread_count in (1, 4):
                output = subprocess.check_output(
                    [binary_directory / "client_benchmark", str(thread_count), "64", "1024", "4096"],
                    env=os.environ | {"FAIRFS_CONFIG": f"{directory}/cluster.toml"},
                    text=True,
                )
                print(f"{thread_count} threads: {'; '.join(output.splitlines())}", flush=True)
        finally:
            control_cluster("down")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suites", nargs="+", choices=[*SUITES, "one-client"])
    parser.add_argument("--binary-directory", type=Path, default=ROOT / "build/bin")
    arguments = parser.parse_args()
    for suite in arguments.suites:
        if suite == "one-client":
            run_one_client(arguments.binary_directory)
        for label, workload, *overrides in SUITES.get(suite, []):
            print(
                f"{label}: {run_workload(arguments.binary_directory / 'fairfs', workload, tuple(overrides))}",
                flush=True,
            )


if __name__ == "__main__":
    main()
