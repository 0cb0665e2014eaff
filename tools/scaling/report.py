#!/usr/bin/python3
"""Print Markdown tables from runs of the scaled main job, and draw the scaling curves."""
import argparse
import csv
import json
import math
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NamedTuple

from matplotlib.figure import Figure

MIB = 1 << 20
CHECKPOINT_JOB = "ocean"
BACKLOGGED_JOBS = (CHECKPOINT_JOB, "atmosphere", "postprocess")
NARROW_JOB = "narrow"
BINS_PER_S = 10
SHARE_WINDOW_BIN_COUNT = 10 * BINS_PER_S


class Request(NamedTuple):
    byte_count: int
    end_s: float
    latency_ms: float


def compute_p99_ms(requests: Iterable[Request]) -> float:
    latencies = sorted(request.latency_ms for request in requests)
    return latencies[math.ceil(0.99 * len(latencies)) - 1] if latencies else math.nan


class Run:
    """The requests in one output directory of `fairfs bench` that ended in [start_s, end_s)."""

    def __init__(self, directory: Path, start_s: float = 0, end_s: float = math.inf) -> None:
        report = json.loads((directory / "report.json").read_text())
        self.jobs = {job["name"]: job for job in report["jobs"] if not job["name"].startswith("bench.")}
        self.start_s, self.end_s = start_s, min(end_s, report["duration_s"])
        if self.end_s <= start_s:
            raise SystemExit(f"window {start_s:g}-{end_s:g} s covers nothing of {directory}")
        self.requests: dict[str, list[Request]] = {name: [] for name in self.jobs}
        self.failure_count = 0
        with (directory / "trace.csv").open(newline="") as trace:
            for row in csv.DictReader(trace):
                end_us = int(row["end_us"])
                if not start_s <= end_us / 1e6 < end_s:
                    continue
                self.failure_count += row["status"] != "ok"
                if row["status"] == "ok" and row["job"] in self.jobs:
                    latency_ms = (end_us - int(row["start_us"])) / 1e3
                    self.requests[row["job"]].append(Request(int(row["bytes"]), end_us / 1e6, latency_ms))
        self.small_reads = [
            self.requests[name] for name in self.jobs if name not in (*BACKLOGGED_JOBS, NARROW_JOB)
        ]

    def bin_bytes(self, job: str) -> list[int]:
        bins = [0] * math.ceil((self.end_s - self.start_s) * BINS_PER_S)
        for request in self.requests[job]:
            if request.end_s < self.end_s:
                bins[int((request.end_s - self.start_s) * BINS_PER_S)] += request.byte_count
        return bins

    def compute_checkpoint_mib_s(self) -> float:
        return sum(self.bin_bytes(CHECKPOINT_JOB)) / MIB / (self.end_s - self.start_s)

    def compute_read_p99_ms(self) -> float:
        return compute_p99_ms(request for requests in self.small_reads for request in requests)

    def compute_worst_share(self) -> float:
        """Return the lowest fraction of its weighted share that a backlogged job got in any 10 s."""
        bins = [self.bin_bytes(job) for job in BACKLOGGED_JOBS]
        weights = [self.jobs[job]["weight"] for job in BACKLOGGED_JOBS]
        shares: list[float] = []
        for index in range(len(bins[0]) - SHARE_WINDOW_BIN_COUNT + 1):
            totals = [sum(job_bins[index : index + SHARE_WINDOW_BIN_COUNT]) for job_bins in bins]
            bytes_per_weight = max(sum(totals), 1) / sum(weights)
            shares += [total / weight / bytes_per_weight for total, weight in zip(totals, weights)]
        return min(shares, default=math.nan)

    def format_columns(self) -> dict[str, str]:
        mib_s = self.compute_checkpoint_mib_s()
        limit_mib_s = self.jobs[CHECKPOINT_JOB]["limit_mib_s"] or math.nan
        max_write_ms = max(
            (request.latency_ms for request in self.requests[CHECKPOINT_JOB]), default=math.nan
        )
        return {
            "Checkpoint, MiB/s": f"{mib_s:.0f}",
            "Of its limit": f"{mib_s / limit_mib_s:.0%}",
            "Slowest write, s": f"{max_write_ms / 1e3:.1f}",
            "Read p99, ms": f"{self.compute_read_p99_ms():.1f}",
            "Worst job's p99, ms": f"{max(map(compute_p99_ms, self.small_reads)):.1f}",
            "Worst share": f"{self.compute_worst_share():.2f}",
            "Failed requests": str(self.failure_count),
        }


def print_table(title: str, runs: list[tuple[str, Run]]) -> None:
    rows = [{title: label} | run.format_columns() for label, run in runs]
    for cells in [list(rows[0]), ["---"] * len(rows[0]), *(list(row.values()) for row in rows)]:
        print("|", " | ".join(cells), "|")


def draw_curves(runs: list[tuple[str, Run]], round_trip_ms: float, image_path: Path) -> None:
    """Draw one point for each of `runs`, whose labels are server counts."""
    panels: list[tuple[str, Callable[[Run], float], Callable[[Run], float]]] = [
        (
            "Checkpoint, MiB/s",
            Run.compute_checkpoint_mib_s,
            lambda run: 0.8 * run.jobs[CHECKPOINT_JOB]["limit_mib_s"],
        ),
        ("Small reads, p99 in ms", Run.compute_read_p99_ms, lambda run: 15 + 2 * round_trip_ms),
        ("Worst share in 10 s", Run.compute_worst_share, lambda run: 0.8),
    ]
    server_counts = [int(label) for label, run in runs]
    figure = Figure(figsize=(10, 3), layout="constrained")
    for index, (title, measure, compute_target) in enumerate(panels):
        axes = figure.add_subplot(1, len(panels), index + 1, title=title, xlabel="Storage servers")
        values, targets = ([function(run) for label, run in runs] for function in (measure, compute_target))
        axes.plot(server_counts, values, "o-", label="measured")
        axes.plot(server_counts, targets, "--", color="gray", label="target")
        axes.set(xticks=server_counts, ylim=(0, 1.1 * max(targets + values)))
        axes.legend(loc="lower right")
    figure.savefig(image_path, dpi=90)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    curves = commands.add_parser("curves", help="compare runs")
    curves.add_argument("runs", nargs="+", metavar="SERVERS=DIRECTORY")
    curves.add_argument("--image", type=Path, help="the PNG file to draw")
    curves.add_argument("--round-trip-ms", type=float, default=3, help="sets the latency target")
    windows = commands.add_parser("windows", help="compare consecutive time windows of one run")
    windows.add_argument("directory", type=Path)
    windows.add_argument("boundaries_s", type=float, nargs="+")
    arguments = parser.parse_args()
    if arguments.command == "windows":
        bounds = zip(arguments.boundaries_s, arguments.boundaries_s[1:])
        print_table(
            "Seconds", [(f"{start:g}-{end:g}", Run(arguments.directory, start, end)) for start, end in bounds]
        )
        return
    runs = [(label, Run(Path(path))) for label, _, path in (text.partition("=") for text in arguments.runs)]
    print_table("Servers", runs)
    if arguments.image:
        draw_curves(runs, arguments.round_trip_ms, arguments.image)


if __name__ == "__main__":
    main()
