#!/usr/bin/env python3
"""Time put, get, fsck, repair and rm on a local cluster of eight servers, and verify what get returns."""
import argparse
import json
import random
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "peers"))
from mount_benchmark import DISK_COUNT, MIB, PROGRAM, start_cluster  # noqa: E402
from processes import run_command, wait_until  # noqa: E402

# The number and size of the files.
DATA_SETS = {"large": (1, 2048 * MIB), "medium": (1000, MIB), "small": (20000, 4096)}
FILES_PER_DIRECTORY = 100
READER_COUNT = 4
REPAIR_TIMEOUT_S = 600


def generate_files(directory: Path, file_count: int, file_size: int) -> None:
    generator = random.Random(1)
    for index in range(file_count):
        path = directory / str(index // FILES_PER_DIRECTORY) / str(index)
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            for offset in range(0, file_size, MIB):
                file.write(generator.randbytes(min(MIB, file_size - offset)))


def get_status() -> dict:
    return json.loads(run_command(PROGRAM, "status", "--json"))


def get_used_bytes() -> int:
    usage = get_status()["usage"]
    return usage["capacity_bytes"] - usage["free_bytes"]


def measure_data_set(name: str, is_modelled: bool) -> None:
    file_count, file_size = DATA_SETS[name]

    @contextmanager
    def time_step(step: str, copy_count: float = 1) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        duration_s = time.monotonic() - start_time
        files_per_s = copy_count * file_count / duration_s
        rate = (
            f"{files_per_s:.0f} files/s" if file_size < MIB else f"{files_per_s * file_size / MIB:.0f} MiB/s"
        )
        print(f"{name} {step}: {duration_s:.2f} s, {rate}", flush=True)

    def time_get(step: str, reader_count: int = 1) -> None:
        copies = [directory / f"copy{index}" for index in range(reader_count)]
        with ThreadPoolExecutor(reader_count) as pool:
            with time_step(step, reader_count):
                list(pool.map(lambda copy: run_command(PROGRAM, "get", "-r", "/data", copy), copies))
            list(pool.map(lambda copy: run_command("diff", "-qr", source, copy), copies))
            list(pool.map(lambda copy: run_command("rm", "-r", copy), copies))

    with ExitStack() as stack:
        directory = start_cluster(stack, {}, is_modelled)
        source = directory / "source"
        generate_files(source, file_count, file_size)
        initial_bytes = get_used_bytes()
        with time_step("put"):
            run_command(PROGRAM, "put", "-r", source, "/data")
        time_get("get")
        time_get(f"get by {READER_COUNT} processes", READER_COUNT)
        with time_step("fsck", copy_count=2):
            run_command(PROGRAM, "fsck")
        run_command(PROGRAM, "cluster", "kill", "--dir", directory, "--server", 0)
        wait_until(lambda: not all(disk["is_up"] for disk in get_status()["disks"]), "failure detection")
        with time_step("repair", copy_count=2 / DISK_COUNT):
            run_command(PROGRAM, "disk", "drain", "--server", 0)
            run_command(PROGRAM, "status", "--wait", REPAIR_TIMEOUT_S)
        with time_step("rm"):
            run_command(PROGRAM, "rm", "-r", "/data")
        with time_step("space reclamation"):
            wait_until(lambda: get_used_bytes() - initial_bytes < file_count * file_size / 10, "reclamation")
        if file_count == 1:
            with time_step("put from a pipe"):
                run_command("sh", "-c", 'cat "$1" | "$0" put /dev/stdin /stream', PROGRAM, source / "0/0")
            with time_step("get into a pipe"):
                run_command("sh", "-c", '"$0" get /stream - | cmp - "$1"', PROGRAM, source / "0/0")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-sets", nargs="+", choices=DATA_SETS, default=list(DATA_SETS))
    parser.add_argument("--unthrottled", action="store_true", help="use memory without the disk model")
    arguments = parser.parse_args()
    for name in arguments.data_sets:
        measure_data_set(name, not arguments.unthrottled)


if __name__ == "__main__":
    main()
