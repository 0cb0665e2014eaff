#!/usr/bin/env python3
"""Change, migrate and read files of an empty cluster while faults come from outside, and verify them.

`run` ends at SIGINT or SIGTERM, and saves a digest of each acknowledged MiB. `verify` compares the files with
those digests. Both exit with 1 after wrong data; `verify` exits with 2 if reads have only failed.
"""
import argparse
import hashlib
import json
import random
import signal
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fairfs

MIB = 1 << 20
WORKER_COUNT = 4
MUTABLE_FILE_COUNT = 6
MAX_FILE_SIZE = 40 * MIB


def compute_digests(data: bytes | bytearray) -> list[str]:
    return [hashlib.sha256(data[offset : offset + MIB]).hexdigest() for offset in range(0, len(data), MIB)]


class Worker:
    """Is the only user of its files, so that it knows their contents."""

    def __init__(self, index: int, arguments: argparse.Namespace) -> None:
        self.index, self.arguments = index, arguments
        self.client = fairfs.Client(config_path=arguments.config)
        self.random = random.Random(arguments.seed * WORKER_COUNT + index)
        self.contents_by_path: dict[str, bytearray] = {}
        self.digests_by_final_path: dict[str, list[str]] = {}
        self.counts: Counter[str] = Counter()

    def run_until(self, stop: threading.Event) -> None:
        operations = [self.overwrite, self.append, self.truncate, self.retire, *[self.migrate, self.read] * 3]
        while not stop.wait(0.05):
            if len(self.contents_by_path) < MUTABLE_FILE_COUNT:
                operation, path = self.create, f"/file-{self.index}-{self.counts.total()}"
            else:
                operation = self.random.choice(operations)
                path = self.random.choice(list(self.contents_by_path))
            try:
                operation(path)
                self.counts[operation.__name__] += 1
            except (OSError, subprocess.CalledProcessError) as error:
                print(f"{operation.__name__} of {path} failed: {error}", flush=True)
                self.counts["failed"] += 1
                if operation not in (self.read, self.migrate):
                    self.contents_by_path.pop(path, None)  # The outcome may be unknown.

    def draw_data(self, max_length: int) -> bytes:
        return self.random.randbytes(int(max_length ** self.random.uniform(0.6, 1)))

    def create(self, path: str) -> None:
        data = self.draw_data(MAX_FILE_SIZE)
        with self.client.open(path, "x") as file:
            file.write_at(0, data)
        self.contents_by_path[path] = bytearray(data)

    def overwrite(self, path: str) -> None:
        contents, data = self.contents_by_path[path], self.draw_data(4 * MIB)
        offset = self.random.randint(0, len(contents))
        with self.client.open(path, "r+") as file:
            file.write_at(offset, data)
        contents[offset : offset + len(data)] = data

    def append(self, path: str) -> None:
        data = self.draw_data(4 * MIB)
        with self.client.open(path, "a") as file:
            file.append(data)
        self.contents_by_path[path] += data

    def truncate(self, path: str) -> None:
        contents = self.contents_by_path[path]
        size = self.random.randint(len(contents) // 2, len(contents) + MIB)
        with self.client.open(path, "r+") as file:
            file.truncate(size)
        contents[:] = contents[:size].ljust(size, b"\0")

    def retire(self, path: str) -> None:
        """Keep the file unchanged, so that no later write hides a loss, or remove it if the space is used."""
        contents = self.contents_by_path.pop(path)
        if sum(map(len, self.digests_by_final_path.values())) * WORKER_COUNT < self.arguments.kept_mib:
            self.digests_by_final_path[path] = compute_digests(contents)
        else:
            self.client.unlink(path)

    def migrate(self, path: str) -> None:
        command = [self.arguments.fairfs, "--config", self.arguments.config, "migrate", path]
        subprocess.run(command, check=True, capture_output=True)

    def read(self, path: str) -> None:
        with self.client.open(path, "r") as file:
            if file.readall() != self.contents_by_path[path]:
                print(f"{path} differs from what was acknowledged", flush=True)
                self.counts["wrong"] += 1


def run_load(arguments: argparse.Namespace) -> Counter[str]:
    stop = threading.Event()
    signals = {signal.SIGINT, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    workers = [Worker(index, arguments) for index in range(WORKER_COUNT)]
    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        results = executor.map(lambda worker: worker.run_until(stop), workers)
        signal.sigwait(signals)
        stop.set()
        list(results)
    digests_by_path: dict[str, list[str]] = {}
    for worker in workers:
        digests_by_path |= worker.digests_by_final_path
        digests_by_path |= {path: compute_digests(data) for path, data in worker.contents_by_path.items()}
    arguments.digests.write_text(json.dumps(digests_by_path))
    return sum((worker.counts for worker in workers), Counter())


def verify_file(client: fairfs.Client, path: str, digests: list[str]) -> Counter[str]:
    counts = Counter(files=1)
    with client.open(path, "r") as file:
        # The last read must find the end of the file.
        for index in range(len(digests) + 1):
            try:
                is_equal = compute_digests(file.read_at(index * MIB, MIB)) == digests[index : index + 1]
            except OSError as error:
                print(f"read of {path} at MiB {index} failed: {error}", flush=True)
                counts["failed"] += 1
                continue
            if not is_equal:
                print(f"{path} differs at MiB {index}", flush=True)
            counts["correct" if is_equal else "wrong"] += 1
    return counts


def verify_files(arguments: argparse.Namespace) -> Counter[str]:
    digests_by_path = json.loads(arguments.digests.read_text())
    with fairfs.Client(config_path=arguments.config, timeout_s=arguments.timeout_s) as client:
        with ThreadPoolExecutor(32) as executor:
            counts = executor.map(lambda entry: verify_file(client, *entry), digests_by_path.items())
            return sum(counts, Counter())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=("run", "verify"))
    parser.add_argument("--config", required=True, help="the cluster file")
    parser.add_argument("--digests", type=Path, required=True, help="the file that run writes for verify")
    parser.add_argument("--fairfs", default="fairfs", help="the path of the program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kept-mib", type=int, default=2048, help="the size of the files that are kept")
    parser.add_argument("--timeout-s", type=float, default=60, help="of each call of verify")
    arguments = parser.parse_args()
    counts = run_load(arguments) if arguments.action == "run" else verify_files(arguments)
    print(", ".join(f"{name} {count}" for name, count in sorted(counts.items())))
    if counts["wrong"]:
        return 1
    return 2 if arguments.action == "verify" and counts["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
