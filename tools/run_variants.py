#!/usr/bin/env python3
"""Run workloads/variants/, and print a Markdown table with one row for each file (docs/performance.md)."""
import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
SMALL_READ_JOB = "analysis"


def run_variant(workload: Path, arguments: argparse.Namespace) -> str:
    """Return the table row of the first job in `workload`."""
    with tempfile.TemporaryDirectory() as output_directory:
        if arguments.real:
            command = [arguments.bin_dir / "fairfs", "bench", "run", workload, "--output", output_directory]
        else:
            command = [arguments.bin_dir / "workload_model", workload, output_directory]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        report = json.loads((Path(output_directory) / "report.json").read_text())
    job = report["jobs"][0]
    latencies = {other["name"]: f"{other['latency_ms']['p99']:.1f} ms" for other in report["jobs"]}
    return (
        f"| `{workload.stem}` | {job['mib_s']:,.0f} | {job['mib_s'] / job['limit_mib_s']:.1%} "
        f"| {latencies.get(SMALL_READ_JOB, '')} | {job['latency_ms']['max'] / 1000:.2f} s |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", type=Path, help="default: workloads/variants/*.toml")
    parser.add_argument("--bin-dir", type=Path, default=ROOT / "build/bin")
    parser.add_argument("--real", action="store_true", help="use real processes instead of virtual time")
    parser.add_argument("--jobs", type=int, default=8, help="concurrent runs in virtual time")
    arguments = parser.parse_args()
    workloads = arguments.workloads or sorted((ROOT / "workloads/variants").glob("*.toml"))
    print("| Variant | MiB/s | Of the limit | Small read p99 | Slowest request |")
    print("| --- | --- | --- | --- | --- |")
    with ThreadPoolExecutor(1 if arguments.real else arguments.jobs) as pool:
        for row in pool.map(lambda workload: run_variant(workload, arguments), workloads):
            print(row, flush=True)


if __name__ == "__main__":
    main()
