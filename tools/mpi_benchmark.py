#!/usr/bin/env python3
"""Measure MPI checkpoints and restarts through four mounts, on eight modelled reference disks.

Prints MiB/s and the fraction of the disks' limit. A restart has another rank count and verifies every value.
With --flash the disks are modelled flash drives, and the fraction is that of the rate on tmpfs.
"""
import argparse
import json
import mmap
import os
import re
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
DISK_COUNT = 8
MOUNT_COUNT = 4
READ_LIMIT_MIB_S = DISK_COUNT * 128
WRITE_LIMIT_MIB_S = READ_LIMIT_MIB_S / 2
FIELD_SIZE_MIB = 144
FLASH_MODEL = ["disk.bandwidth_mib_s=3000", "disk.seek_ms=0.02", "disk.flush_ms=0.02"]
MPIRUN = "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --timeout 600".split()
MPI_PARAMETERS = {"pml": "ob1", "btl": "self,vader", "mpi_yield_when_idle": "1"}
STREAM_SCRIPT = "while :; do dd if=/dev/zero of=$0 bs=1M count=64 status=none; rm $0; done"
STREAM_PROCESS_COUNT = 16


@dataclass(frozen=True)
class Row:
    interface: str
    aggregator_count: int = 1
    writer_count: int = 16
    reader_count: int = 12  # 0: no restart.
    write_behind: str = ""
    is_beside_stream: bool = False


ROWS = {
    **{f"{name}-{count}": Row(name, count) for count in (1, 8) for name in ("mpi-io", "pnetcdf", "hdf5")},
    "mpi-io-8-beside-stream": Row("mpi-io", 8, reader_count=0, is_beside_stream=True),
    "pieces": Row("pieces", writer_count=32, reader_count=32),
    "files": Row("files", writer_count=32, reader_count=32),
    "rows": Row("rows", writer_count=8, reader_count=0),
    "rows-write-behind": Row("rows", reader_count=0, write_behind="64MiB"),
}


def populate_file(path: Path) -> None:
    """Touch every page, because in a virtual machine the first touch can be slower than the modelled disk."""
    with path.open("rb") as file:
        mmap.mmap(file.fileno(), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ).close()


class Benchmark:
    def __init__(self, options: argparse.Namespace, stack: ExitStack) -> None:
        self.options = options
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        self.workload = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "mpi_workload"
        flags = subprocess.check_output("pkg-config --cflags --libs hdf5-openmpi pnetcdf".split(), text=True)
        source = ROOT / "tools/mpi_workload.c"
        subprocess.run(["mpicc.openmpi", "-O2", source, "-o", self.workload, *flags.split()], check=True)
        os.environ["FAIRFS_CONFIG"] = str(directory / "cluster/cluster.toml")
        stack.callback(self.run_fairfs, "cluster", "down", "--dir", directory / "cluster")
        disk_size = f"{max(options.fields * FIELD_SIZE_MIB, 1024)}MiB"
        disks = ["--servers", DISK_COUNT, "--disk-model", "--disk-size", disk_size]
        if options.flash:
            disks += [word for setting in FLASH_MODEL for word in ("--set", setting)]
        self.memory_directory = directory / "memory"
        self.memory_directory.mkdir()
        self.run_fairfs("cluster", "up", "--dir", directory / "cluster", *disks)
        with ThreadPoolExecutor(DISK_COUNT) as pool:
            list(pool.map(populate_file, directory.glob("cluster/storage-*/disk-0")))
        self.run_fairfs("job", "set", "model", "--weight", 8)
        self.mounts = [directory / f"mount-{index}" for index in range(MOUNT_COUNT)]
        for mount in self.mounts:
            mount.mkdir()
            self.run_fairfs("mount", mount, *(f"-o{option}" for option in options.mount_option))
            stack.callback(self.run_fairfs, "umount", "--force", mount)

    def run_fairfs(self, *arguments: object) -> str:
        return subprocess.check_output([self.options.program, *map(str, arguments)], text=True)

    @contextmanager
    def run_stream(self) -> Iterator[None]:
        with ExitStack() as stack:
            for index in range(STREAM_PROCESS_COUNT):
                path = self.mounts[index % MOUNT_COUNT] / f"stream-{index}"
                command = ["sh", "-c", STREAM_SCRIPT, str(path)]
                environment = os.environ | {"FAIRFS_JOB": "stream"}
                process = stack.enter_context(subprocess.Popen(command, env=environment, process_group=0))
                stack.callback(os.killpg, process.pid, signal.SIGKILL)
            time.sleep(1)
            yield

    def run_workload(self, row: Row, action: str, rank_count: int, directories: list[Path]) -> float:
        command = list(MPIRUN)
        for name, value in (MPI_PARAMETERS | {"io": self.options.implementation}).items():
            command += ["--mca", name, value]
        for directory in directories:
            command += ["-n", str(rank_count // len(directories)), "--wdir", str(directory)]
            command += [*self.options.wrapper.split(), str(self.workload), action, row.interface]
            command += ["checkpoint", str(self.options.fields), str(row.aggregator_count), ":"]
        variables = {"FAIRFS_JOB": "model", "FAIRFS_WRITE_BEHIND": row.write_behind}
        return float(subprocess.check_output(command[:-1], env=os.environ | variables, text=True))

    def measure_action(self, row: Row, action: str, rank_count: int, limit_mib_s: float) -> str:
        rate = self.run_workload(row, action, rank_count, self.mounts)
        if self.options.flash:
            limit_mib_s = self.run_workload(row, action, rank_count, [self.memory_directory])
        return f"{rate:4.0f} MiB/s {rate / limit_mib_s:4.0%}"

    def measure_row(self, name: str, row: Row) -> None:
        with ExitStack() as stack:
            if row.is_beside_stream:
                stack.enter_context(self.run_stream())
            text = self.measure_action(row, "write", row.writer_count, WRITE_LIMIT_MIB_S)
        if row.reader_count:
            text += "   restart " + self.measure_action(row, "read", row.reader_count, READ_LIMIT_MIB_S)
        print(f"{name:<24} write {text}", flush=True)
        for path in [*self.mounts[0].iterdir(), *self.memory_directory.iterdir()]:
            path.unlink()
        while json.loads(self.run_fairfs("status", "--json"))["pending_deletion_count"]:
            time.sleep(0.2)
        time.sleep(1)  # The disks release the zones.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default=str(ROOT / "build/bin/fairfs"), help="of any release")
    parser.add_argument("--rows", default="", help=f"a regular expression; the rows are {', '.join(ROWS)}")
    parser.add_argument("--fields", type=int, default=8, help=f"each has {FIELD_SIZE_MIB} MiB")
    parser.add_argument("--implementation", choices=["ompio", "romio321"], default="ompio")
    parser.add_argument("--flash", action="store_true")
    parser.add_argument("--mount-option", action="append", default=[])
    parser.add_argument("--wrapper", default="", help="a command that runs each rank, such as strace")
    options = parser.parse_args()
    with ExitStack() as stack:
        benchmark = Benchmark(options, stack)
        for name, row in ROWS.items():
            if re.search(options.rows, name):
                benchmark.measure_row(name, row)


if __name__ == "__main__":
    main()
