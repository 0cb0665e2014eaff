#!/usr/bin/python3
"""Run workloads/policies/ under the baseline policies and the default, and update docs/policies.md."""
import argparse
import csv
import json
import math
import statistics
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

REPOSITORY = Path(__file__).resolve().parents[1]
TABLE_START = "<!-- table start -->"
TABLE_END = "<!-- table end -->"
MIB = 1 << 20
BIN_S = 0.5
SETTLING_S = 2  # Left out of the rates after a job starts.


@dataclass(frozen=True)
class Request:
    job: str
    byte_count: int
    start_s: float
    end_s: float

    @property
    def latency_ms(self) -> float:
        return 1000 * (self.end_s - self.start_s)


@dataclass(frozen=True)
class Run:
    """The results of one workload with one set of scheduler settings."""

    label: str
    workload: dict[str, Any]
    report: dict[str, Any]
    requests: list[Request]

    @property
    def duration_s(self) -> float:
        return float(self.report["duration_s"])

    def compute_rate(self, job: str, start_s: float, end_s: float) -> float:
        """Return the MiB/s of the requests of `job` that ended in [start_s, end_s)."""
        byte_count = sum(
            request.byte_count
            for request in self.requests
            if request.job == job and start_s <= request.end_s < end_s
        )
        return byte_count / MIB / (end_s - start_s)

    def compute_mean_stretch(self) -> float:
        totals = [job["totals"] for job in self.report["jobs"]]
        return float(
            sum(total["stretch_sum"] for total in totals)
            / sum(total["striped_operation_count"] for total in totals)
        )


Metrics = dict[str, str]


def measure_burst(run: Run) -> Metrics:
    burst_s = run.workload["job"][1]["start_s"]
    interval = (burst_s + SETTLING_S, run.duration_s)
    latencies_ms = [
        request.latency_ms for request in run.requests if request.job == "narrow" and request.end_s >= burst_s
    ]
    return {
        "narrow before the burst, MiB/s": f"{run.compute_rate('narrow', 1, burst_s):.0f}",
        "narrow in the burst, MiB/s": f"{run.compute_rate('narrow', *interval):.0f}",
        "wide, MiB/s": f"{run.compute_rate('wide', *interval):.0f}",
        "slowest narrow request, ms": f"{max(latencies_ms):.0f}",
    }


def measure_interleaving(run: Run) -> Metrics:
    job = run.report["jobs"][0]
    return {
        "MiB/s": f"{job['mib_s']:.0f}",
        "of the limit": f"{job['mib_s'] / job['limit_mib_s']:.0%}",
        "seeks/s of each disk": f"{run.report['usage']['seeks_per_disk_s']:.1f}",
        "p99, ms": f"{job['latency_ms']['p99']:.0f}",
    }


def measure_ordering(run: Run) -> Metrics:
    latencies_ms = [request.latency_ms for request in run.requests]
    return {
        "stretch": f"{run.compute_mean_stretch():.2f}",
        "mean latency, ms": f"{statistics.fmean(latencies_ms):.0f}",
        "p99, ms": f"{statistics.quantiles(latencies_ms, n=100, method='inclusive')[-1]:.0f}",
    }


def measure_restart(run: Run) -> Metrics:
    kill_s = run.workload["fault"][0]["at_s"]

    def format_rates(start_s: float, end_s: float) -> str:
        return " : ".join(f"{run.compute_rate(job, start_s, end_s):.0f}" for job in ["wide", "half"])

    return {
        "wide : half before the restart, MiB/s": format_rates(SETTLING_S, kill_s),
        "in the last 4 s": format_rates(run.duration_s - 4, run.duration_s),
    }


def plot_rates(figure: Figure, runs: list[Run]) -> None:
    """Draw one panel for each run, with each job's throughput over time."""
    panels: list[Axes] = list(figure.subplots(1, len(runs), sharey=True))
    for panel, run in zip(panels, runs):
        edges_s = [index * BIN_S for index in range(math.floor(run.duration_s / BIN_S) + 1)]
        for job in run.report["jobs"]:
            rates = [run.compute_rate(job["name"], start_s, start_s + BIN_S) for start_s in edges_s[:-1]]
            panel.stairs(rates, edges_s, baseline=None, linewidth=2, label=job["name"])
        for fault in run.workload.get("fault", []):
            if fault["action"] == "kill":
                panel.axvline(fault["at_s"], color="gray", linestyle=":", label="restart")
        if len(run.report["jobs"]) == 1:
            panel.axhline(run.report["jobs"][0]["limit_mib_s"], color="gray", linestyle=":", label="limit")
        panel.set_title(run.label.replace(", ", ",\n"), fontsize="medium")
        panel.set(xlabel="time (s)")
        panel.grid(alpha=0.3)
    panels[0].set(ylabel="MiB/s", ylim=(0, None))
    figure.legend(*panels[0].get_legend_handles_labels(), loc="upper right", ncols=3, frameon=False)


def plot_latencies(figure: Figure, runs: list[Run]) -> None:
    """Draw the distribution of the latencies and the mean stretch of each run."""
    latency_panel, stretch_panel = figure.subplots(1, 2)
    for run in runs:
        latencies_ms = sorted(request.latency_ms for request in run.requests)
        fractions = [(index + 1) / len(latencies_ms) for index in range(len(latencies_ms))]
        latency_panel.plot(latencies_ms, fractions, linewidth=2, label=run.label)
        stretch_panel.bar_label(
            stretch_panel.barh(run.label, run.compute_mean_stretch() - 1, left=1),
            labels=[f"{run.compute_mean_stretch():.2f}"],
            label_type="center",
        )
    latency_panel.set(xlabel="latency (ms)", ylabel="fraction of operations", xlim=(0, None))
    latency_panel.grid(alpha=0.3)
    latency_panel.legend()
    stretch_panel.set(xlabel="mean stretch")


@dataclass(frozen=True)
class Comparison:
    name: str  # Of the workload file and of the image.
    title: str
    baselines: list[list[str]]  # Each is a list of [baseline] settings.
    measure: Callable[[Run], Metrics]
    plot: Callable[[Figure, list[Run]], None]


COMPARISONS = [
    Comparison(
        "wide-burst",
        "A wide burst beside a narrow job",
        [
            ["policy=arrival", "load_aware_placement=false"],
            ["policy=per_server", "load_aware_placement=false"],
            ["load_aware_placement=false"],
        ],
        measure_burst,
        plot_rates,
    ),
    Comparison(
        "interleaved-pieces",
        "Interleaved 64 KiB pieces",
        [["policy=in_place"]],
        measure_interleaving,
        plot_rates,
    ),
    Comparison(
        "striped-order",
        "Operations that span all servers",
        [["ordering_keys=false"]],
        measure_ordering,
        plot_latencies,
    ),
    Comparison(
        "server-restart",
        "Equal weights across a restart of all servers",
        [["policy=per_server"], ["job_counters=false"]],
        measure_restart,
        plot_rates,
    ),
]


def run_workload(binary: Path, name: str, settings: list[str], output_root: Path) -> Run:
    label = ", ".join(settings) or "default"
    print(f"Running {name} with {label}", file=sys.stderr)
    workload_path = REPOSITORY / "workloads/policies" / f"{name}.toml"
    output_directory = output_root / name / label
    command = [str(binary), "bench", "run", str(workload_path), "--output", str(output_directory)]
    for setting in settings:
        command += ["--set", f"cluster.{setting}"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(f"{name} with {label} failed:\n{result.stdout}{result.stderr}")
    with (output_directory / "trace.csv").open(newline="") as trace:
        requests = [
            Request(row["job"], int(row["bytes"]), int(row["start_us"]) / 1e6, int(row["end_us"]) / 1e6)
            for row in csv.DictReader(trace)
            if row["status"] == "ok"
        ]
    return Run(
        label,
        tomllib.loads(workload_path.read_text()),
        json.loads((output_directory / "report.json").read_text()),
        requests,
    )


def format_table(comparison: Comparison, runs: list[Run]) -> str:
    metrics = [comparison.measure(run) for run in runs]
    rows = [
        [comparison.title, *metrics[0]],
        *([f"`{run.label}`", *values.values()] for run, values in zip(runs, metrics)),
    ]
    widths = [max(map(len, column)) for column in zip(*rows)]
    rows.insert(1, ["-" * width for width in widths])
    return "".join(f"| {' | '.join(map(str.ljust, row, widths))} |\n" for row in rows)


def replace_table(path: Path, table: str) -> None:
    before, start_marker, rest = path.read_text().partition(TABLE_START)
    _, end_marker, after = rest.partition(TABLE_END)
    if not end_marker:
        sys.exit(f"{path} has no {TABLE_START} followed by {TABLE_END}")
    path.write_text(f"{before}{start_marker}\n\n{table}\n{end_marker}{after}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=REPOSITORY / "build/bin/fairfs")
    parser.add_argument("--output", type=Path, help="keeps each run's trace, report and logs here")
    parser.add_argument(
        "--only",
        choices=[comparison.name for comparison in COMPARISONS],
        help="runs one comparison, and leaves the tables in docs/policies.md unchanged",
    )
    arguments = parser.parse_args()
    if not arguments.binary.is_file():
        parser.error(f"--binary {arguments.binary} does not exist")
    image_directory = REPOSITORY / "docs/images"
    image_directory.mkdir(exist_ok=True)
    tables = []
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_root = arguments.output or Path(temporary_directory)
        for comparison in COMPARISONS:
            if arguments.only not in (None, comparison.name):
                continue
            runs = [
                run_workload(arguments.binary, comparison.name, settings, output_root)
                for settings in comparison.baselines
            ]
            runs.append(run_workload(arguments.binary, comparison.name, [], output_root))
            figure = Figure(figsize=(10, 3.4), layout="constrained")
            figure.suptitle(comparison.title)
            comparison.plot(figure, runs)
            figure.savefig(image_directory / f"{comparison.name}.png", dpi=90)
            tables.append(format_table(comparison, runs))
            print(tables[-1], flush=True)
    if arguments.only is None:
        replace_table(REPOSITORY / "docs/policies.md", "\n".join(tables))


if __name__ == "__main__":
    main()
