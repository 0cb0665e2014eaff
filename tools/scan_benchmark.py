#!/usr/bin/env python3
"""Measure `fairfs find` and `fairfs purge` on a local cluster, and two jobs' shares of the metadata leader.

Prints the entries for each second of wall time, and for each second of CPU time of the leader's event loop.
"""
import argparse
import os
import subprocess
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PROGRAM = os.environ.get("FAIRFS_BINARY", str(Path(__file__).resolve().parents[1] / "build/bin/fairfs"))
FILES_PER_COPY = 10_000
SHARE_DURATION_S = 10
SHARE_PROCESS_COUNT = 3
WEIGHTS = {"light": 1, "heavy": 4}


def run_fairfs(*arguments: object) -> str:
    return subprocess.check_output([PROGRAM, *map(str, arguments)], text=True)


def create_files(directory: Path, copy_count: int, files_per_directory: int) -> None:
    for index in range(FILES_PER_COPY):
        path = directory / "source" / f"run-{index // files_per_directory}" / f"output-{index:06}.nc"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"data")
    run_fairfs("mkdir", "/tree")
    for index in range(copy_count):
        run_fairfs("put", "-r", directory / "source", f"/tree/{index}")


def read_loop_times_s(cluster: Path) -> list[float]:
    """Return the CPU time of each metadata server's main thread."""
    pids = [path.read_text().split()[0] for path in sorted(cluster.glob("run/metadata-*.pid"))]
    return [int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9 for pid in pids]


def measure_command(cluster: Path, name: str, arguments: Sequence[object], expected_count: int) -> None:
    loop_times_s, start_time = read_loop_times_s(cluster), time.monotonic()
    count = run_fairfs(*arguments).count("\n")
    elapsed_s = time.monotonic() - start_time
    loop_s = max(after - before for before, after in zip(loop_times_s, read_loop_times_s(cluster)))
    if count != expected_count:
        raise SystemExit(f"{name} listed {count} files instead of {expected_count}")
    print(f"{name}: {count / elapsed_s:.0f} files/s, {count / loop_s:.0f} for each CPU second", flush=True)


def measure_shares() -> None:
    end_time = time.monotonic() + SHARE_DURATION_S

    def count_scans(job: str) -> int:
        scan_count = 0
        while time.monotonic() < end_time:
            run_fairfs("find", "/tree", "--min-size", "1TiB", "--job", job)
            scan_count += time.monotonic() < end_time
        return scan_count

    for job, weight in WEIGHTS.items():
        run_fairfs("job", "set", job, "--weight", weight)
    with ThreadPoolExecutor(len(WEIGHTS) * SHARE_PROCESS_COUNT) as pool:
        scans = {job: pool.map(count_scans, [job] * SHARE_PROCESS_COUNT) for job in WEIGHTS}
        print(", ".join(f"weight {WEIGHTS[job]}: {sum(counts)} scans" for job, counts in scans.items()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=300_000, help=f"a multiple of {FILES_PER_COPY}")
    parser.add_argument("--files-per-directory", type=int, default=100)
    parser.add_argument("--directory", default="/var/tmp", help="where the cluster keeps its data")
    options = parser.parse_args()
    copy_count = max(options.files // FILES_PER_COPY, 1)
    file_count = copy_count * FILES_PER_COPY
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        cluster = Path(name, "cluster")
        os.environ["FAIRFS_CONFIG"] = str(cluster / "cluster.toml")
        try:
            run_fairfs("cluster", "up", "--dir", cluster, "--servers", 4)
            create_files(Path(name), copy_count, options.files_per_directory)
            run_fairfs("cluster", "down", "--dir", cluster)
            run_fairfs("cluster", "up", "--dir", cluster)
            find = ["find", "/tree", "--type", "f", "--user", os.geteuid()]
            measure_command(cluster, "find after a restart", find, file_count)
            measure_command(cluster, "find again", find, file_count)
            measure_shares()
            measure_command(cluster, "purge", ["purge", "/tree", "--unused-for", "1s"], file_count)
        finally:
            run_fairfs("cluster", "down", "--dir", cluster)


if __name__ == "__main__":
    main()
