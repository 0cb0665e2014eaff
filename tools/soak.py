#!/usr/bin/env python3
"""Run a long workload, sample every process, and print Markdown tables with a column for each window.

The samples go to samples.csv in the output directory. journal/soak.md has the method and results.
"""
import argparse
import csv
import json
import os
import statistics
import subprocess
import sys
import threading
import time
from array import array
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
MIB = 1 << 20
SAMPLE_INTERVAL_S = 5
TRACE_ROW_BYTES = 40  # sizeof(TraceRow). The benchmark keeps its trace in memory.


def sample_process(pid: int) -> dict[str, float]:
    """The memory is anonymous, so it excludes the disk files in /dev/shm."""
    process = Path(f"/proc/{pid}")
    status = dict(line.split(":", 1) for line in (process / "status").read_text().splitlines())
    user_ticks, system_ticks = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
    return {
        "pid": pid,
        "memory_mib": int(status["RssAnon"].split()[0]) / 1024,
        "descriptors": len(os.listdir(process / "fd")),
        "threads": int(status["Threads"]),
        "cpu_s": (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK"),
    }


def sample_cluster(binary: Path, directory: Path, benchmark_pid: int) -> dict[str, dict[str, float]]:
    """Return the metrics of each running process, and of each pool if the metadata leader answers."""
    samples = {}
    pids = {path.stem: path.read_text().partition(" ")[0] for path in directory.glob("run/*.pid")}
    for name, pid in {"clients": str(benchmark_pid), **pids}.items():
        try:
            samples[name] = sample_process(int(pid))
        except (OSError, KeyError, ValueError):
            continue  # The process has exited, or is starting.
    command = [str(binary), "pool", "list", "--json", "--config", str(directory / "cluster.toml")]
    pools = subprocess.run(command, capture_output=True)
    for pool in json.loads(pools.stdout) if pools.returncode == 0 else []:
        used_fraction = 1 - pool["free_bytes"] / max(pool["capacity_bytes"], 1)
        samples[pool["name"]] = {"used_percent": 100 * used_fraction, "groups": pool["group_count"]}
    return samples


def run_workload(binary: Path, workload: Path, output_directory: Path) -> int:
    """Write samples.csv during the measured time, and return the benchmark's exit status."""
    command = [str(binary), "bench", "run", str(workload), "--output", str(output_directory)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as benchmark:
        assert benchmark.stderr is not None
        for line in benchmark.stderr:
            sys.stderr.write(line)
            if line.startswith("Running "):
                break
        else:
            sys.exit(benchmark.wait())
        start_time = time.monotonic()
        duration_s = float(line.split()[-2])
        threading.Thread(target=sys.stderr.writelines, args=[benchmark.stderr]).start()
        directory = next(output_directory.glob("cluster-*"))
        with (output_directory / "samples.csv").open("w", newline="", buffering=1) as file:
            writer = csv.writer(file)
            while benchmark.poll() is None and (time_s := time.monotonic() - start_time) < duration_s:
                for name, metrics in sample_cluster(binary, directory, benchmark.pid).items():
                    writer.writerows((f"{time_s:.1f}", name, *metric) for metric in metrics.items())
                time.sleep(SAMPLE_INTERVAL_S)
        return benchmark.wait()


def print_row(title: str, windows: Mapping[int, Sequence[float]], summarize: Callable, count: int) -> None:
    cells = [f"{summarize(windows[index]):.1f}" if windows.get(index) else "" for index in range(count)]
    print("|", " | ".join([title, *cells]), "|")


def get_p99(values: Sequence[float]) -> float:
    return sorted(values)[len(values) * 99 // 100]


def print_figures(output_directory: Path, window_s: int) -> None:
    latencies_ms: dict[str, dict[int, array]] = defaultdict(lambda: defaultdict(lambda: array("f")))
    request_bytes: dict[str, dict[int, array]] = defaultdict(lambda: defaultdict(lambda: array("I")))
    rows_per_second: Counter[int] = Counter()
    statuses: Counter[str] = Counter()
    with (output_directory / "trace.csv").open(newline="") as file:
        trace = csv.reader(file)
        next(trace)
        for job, _, _, _, byte_count, start_us, end_us, status in trace:
            second = int(end_us) // 1_000_000
            rows_per_second[second] += 1
            statuses[status] += 1
            latencies_ms[job][second // window_s].append((int(end_us) - int(start_us)) / 1000)
            request_bytes[job][second // window_s].append(int(byte_count) if status == "ok" else 0)
    samples: dict[tuple[str, str], dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    with (output_directory / "samples.csv").open(newline="") as file:
        for time_text, name, metric, value in csv.reader(file):
            second = int(float(time_text))
            number = float(value)
            if (name, metric) == ("clients", "memory_mib"):
                number -= sum(rows_per_second[index] for index in range(second)) * TRACE_ROW_BYTES / MIB
            samples[metric, name][second // window_s].append(number)
    count = max(samples["pid", "clients"]) + 1
    print("| Until second |", " | ".join(str((index + 1) * window_s) for index in range(count)), "|")
    print("| --- " * (count + 1) + "|")
    for job in sorted(latencies_ms):
        print_row(f"{job}, MiB/s", request_bytes[job], lambda sizes: sum(sizes) / MIB / window_s, count)
        print_row(f"{job}, p99 ms", latencies_ms[job], get_p99, count)
        print_row(f"{job}, max ms", latencies_ms[job], max, count)
    for (metric, name), windows in sorted(samples.items()):
        if metric not in ("pid", "cpu_s"):
            print_row(f"{name}, median {metric}", windows, statistics.median, count)
    print(f"\nRequests: {dict(statuses)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--workload", type=Path, default=ROOT / "workloads/soak.toml")
    parser.add_argument("--binary", type=Path, default=ROOT / "build/bin/fairfs")
    parser.add_argument("--window", type=int, default=300, help="in seconds; should divide duration_s")
    parser.add_argument("--no-run", action="store_true", help="only print the figures of an earlier run")
    arguments = parser.parse_args()
    directory = arguments.output_directory
    exit_status = 0 if arguments.no_run else run_workload(arguments.binary, arguments.workload, directory)
    print_figures(directory, arguments.window)
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
