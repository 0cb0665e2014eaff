#!/usr/bin/python3
"""Time everyday work through a mount over eight modelled disks, and count the mount's requests.

import:  `import xarray` twice from a copy of the system's packages, and from the originals.
netcdf:  `open_mfdataset` and `ncra` of NetCDF-4 files of 1 MiB, each on a new mount.
         Then `ncra` again, while another job writes a checkpoint as fast as it can.
listing: `ls -l`, `find -mtime` and `du` of one directory, each on a new mount.
tar:     `tar x` of small files.
mdtest:  create, stat and remove from 8 processes, each in its own directory.
hard:    the same in one directory, with 3,901 bytes in each file.
stat:    `stat` of 1,000 files of one directory in turn, again and again.
classic: `ncgen` of a classic NetCDF file, without and with write-behind.
sqlite:  8 processes on two mounts insert rows, with the default busy timeout.
"""
import argparse
import io
import itertools
import multiprocessing
import os
import shutil
import sqlite3
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent / "peers"))
from processes import run_command  # noqa: E402

PROGRAM = Path(os.environ.get("FAIRFS_BINARY", Path(__file__).resolve().parents[1] / "build/bin/fairfs"))
PACKAGE_DIRECTORY = Path("/usr/lib/python3/dist-packages")
RANK_COUNT = 8
HARD_FILE_SIZE = 3901
CHECKPOINT_THREAD_COUNT = 64
MIB = 1 << 20
LIST_IMPORTED_PACKAGES = f"""
import sys, xarray
paths = [getattr(module, "__file__", None) or "" for module in list(sys.modules.values())]
print(*{{path.split("/")[5] for path in paths if path.startswith("{PACKAGE_DIRECTORY}/")}})
"""
WRITE_NETCDF_FILES = """
import sys, numpy, xarray
for index in range(int(sys.argv[2])):
    values = numpy.random.default_rng(index).random((1, 512, 512), dtype="float32")
    dataset = xarray.Dataset({"sst": (("time", "y", "x"), values)}, {"time": [float(index)]})
    dataset.to_netcdf(f"{sys.argv[1]}/{index:04}.nc", unlimited_dims=["time"])
"""
# Without dask, open_mfdataset cannot run; its opens and reads of coordinates are the same as these.
OPEN_NETCDF_FILES = """
import glob, importlib.util, xarray
paths = sorted(glob.glob("*.nc"))
xarray.open_mfdataset(paths) if importlib.util.find_spec("dask") else list(map(xarray.open_dataset, paths))
"""


class Benchmark:
    def __init__(self, directory: Path, scale: float, rank_count: int, mount_count: int) -> None:
        self.directory, self.scale = directory, scale
        self.rank_count, self.mount_count = rank_count, mount_count
        self.root = directory / "mount"

    @contextmanager
    def mount(self, name: str = "mount") -> Iterator[Path]:
        root = self.directory / name
        root.mkdir(exist_ok=True)
        run_command(PROGRAM, "mount", root)
        try:
            yield root
        finally:
            run_command(PROGRAM, "umount", "--force", root)

    def read_counts(self) -> dict[str, int]:
        """Return the numbers of requests from the kernel, to the metadata leader, and for data."""
        try:
            text = os.getxattr(self.root, "user.fairfs.request_counts").decode()
        except OSError:
            return {}  # Nothing is mounted.
        return {name: int(value) for name, value in (field.split("=") for field in text.split())}

    @contextmanager
    def measure(self, label: str, item_count: int = 0) -> Iterator[None]:
        counts, start_time = self.read_counts(), time.monotonic()
        yield
        duration_s = time.monotonic() - start_time
        rate = f", {item_count / duration_s:,.0f}/s" if item_count else ""
        requests = "".join(f"; {value - counts[name]:,} {name}" for name, value in self.read_counts().items())
        print(f"{label}: {duration_s:.2f} s{rate}{requests}", flush=True)

    def measure_import(self) -> None:
        names = run_command(sys.executable, "-c", LIST_IMPORTED_PACKAGES).split()
        with self.measure("import xarray, local"):
            run_command(sys.executable, "-c", "import xarray")
        with self.mount() as root, ThreadPoolExecutor(32) as pool:
            (root / "packages").mkdir()
            sources = [path for name in names for path in PACKAGE_DIRECTORY.glob(f"{name}*")]
            list(pool.map(lambda source: copy_package(source, root / "packages"), set(sources)))
        with self.mount() as root:
            for label in ["first", "second", "third"]:
                with self.measure(f"import xarray, {label} time"):
                    run_command("env", f"PYTHONPATH={root}/packages", sys.executable, "-c", "import xarray")

    def measure_netcdf(self) -> None:
        file_count, source = round(500 * self.scale), self.directory / "netcdf"
        source.mkdir()
        run_command(sys.executable, "-c", WRITE_NETCDF_FILES, source, file_count)
        with self.mount() as root, ThreadPoolExecutor(16) as pool:
            (root / "netcdf").mkdir()
            list(pool.map(lambda path: shutil.copy(path, root / "netcdf"), source.iterdir()))
        ncra = ["ncra", "-O", *sorted(os.listdir(source)), str(self.directory / "mean.nc")]
        commands = {"open_mfdataset": [sys.executable, "-c", OPEN_NETCDF_FILES], "ncra": ncra}
        for label, command in commands.items():
            with self.measure(f"{label}, local"):
                subprocess.run(command, cwd=source, check=True)
        for label, command in {**commands, "ncra beside a checkpoint": ncra}.items():
            # The storage servers must not have the files in their caches either.
            run_command(PROGRAM, "cluster", "down", "--dir", self.directory)
            run_command(PROGRAM, "cluster", "up", "--dir", self.directory)
            with self.mount() as root, ExitStack() as stack:
                if label not in commands:
                    stack.enter_context(write_checkpoint(self.directory))
                with self.measure(f"{label}, {file_count} files"):
                    subprocess.run(command, cwd=root / "netcdf", check=True)

    def measure_listing(self) -> None:
        file_count = round(20_000 * self.scale)
        with self.mount() as root:
            (root / "listing").mkdir()
        run_ranks(create_through_library, [self.directory] * RANK_COUNT, file_count // RANK_COUNT)
        for command in ["ls -l", "find . -mtime -1", "du"]:
            with self.mount() as root, self.measure(f"{command} of {file_count:,} files"):
                subprocess.run(command.split(), cwd=root / "listing", stdout=subprocess.DEVNULL, check=True)

    def measure_tar(self) -> None:
        entry_count, path = round(1000 * self.scale), self.directory / "small.tar"
        with tarfile.open(path, "w") as archive:
            for index in range(entry_count):
                member = tarfile.TarInfo(f"source/module{index // 20}/file{index}.c")
                member.size = 2000
                archive.addfile(member, io.BytesIO(b"x" * member.size))
        with self.mount() as root, self.measure(f"tar x of {entry_count:,} files", entry_count):
            run_command("tar", "x", "--no-same-owner", "--no-same-permissions", "-f", path, "-C", root)

    def measure_ranks(self, names: list[str], file_count: int, *steps: Any) -> None:
        """Each rank uses the directory with its index in `names`. The counts are those of the first mount."""
        with ExitStack() as stack:
            roots = [stack.enter_context(self.mount())]
            roots += [stack.enter_context(self.mount(str(index))) for index in range(1, self.mount_count)]
            directories = [root / name for root, name in zip(itertools.cycle(roots), names)]
            for directory in directories:
                directory.mkdir(exist_ok=True)
            for step in steps:
                with self.measure(f"{step.__name__}, {len(set(names))} directories", file_count * len(names)):
                    run_ranks(step, directories, file_count)

    def measure_mdtest(self) -> None:
        names = [f"rank{rank}" for rank in range(self.rank_count)]
        self.measure_ranks(names, round(1000 * self.scale), create_files, stat_files, remove_files)

    def measure_hard(self) -> None:
        names = ["hard"] * self.rank_count
        self.measure_ranks(names, round(200 * self.scale), write_files, stat_files, remove_files)

    def measure_stat(self) -> None:
        file_count, pass_count = 1000, round(500 * self.scale)
        with self.mount() as root:
            (root / "stat").mkdir()
            create_files(root / "stat", 0, file_count)
            stat_files(root / "stat", 0, file_count)
            with self.measure("warm stat", file_count * pass_count):
                for _ in range(pass_count):
                    stat_files(root / "stat", 0, file_count)

    def measure_classic(self) -> None:
        mebibyte_count, source = round(64 * self.scale), self.directory / "restart.cdl"
        source.write_text(
            f"netcdf restart {{ dimensions: z={mebibyte_count}; n=131072; variables: double t(z,n); }}"
        )
        with self.mount() as root:
            for size in ["0", "64MiB"]:
                command = ["ncgen", "-k", "nc6", "-o", root / f"{size}.nc", source]
                with self.measure(f"MiB of classic NetCDF, write-behind {size}", mebibyte_count):
                    run_command("env", f"FAIRFS_WRITE_BEHIND={size}", *command)

    def measure_sqlite(self) -> None:
        row_count = 25
        with self.mount() as first, self.mount("second") as second:
            with closing(sqlite3.connect(first / "db")) as connection:
                connection.execute("CREATE TABLE results(payload)")
            with self.measure("SQLite transactions", row_count * RANK_COUNT):
                counts = run_ranks(insert_rows, [first / "db", second / "db"] * (RANK_COUNT // 2), row_count)
            print(f"database is locked: {sum(counts)} times", flush=True)


def copy_package(source: Path, directory: Path) -> None:
    """Keep the times, so that the compiled files stay valid."""
    if source.is_dir():
        shutil.copytree(source, directory / source.name, ignore=shutil.ignore_patterns("tests"))
    else:
        shutil.copy2(source, directory)


def run_ranks(step: Callable[[Path, int, int], Any], paths: list[Path], item_count: int) -> list[Any]:
    """Run one process for each of `paths`, and return their results."""
    with multiprocessing.Pool(len(paths)) as pool:
        return pool.starmap(step, [(path, rank, item_count) for rank, path in enumerate(paths)], chunksize=1)


def connect_library(directory: Path, job: str = "") -> Any:
    os.environ.setdefault("FAIRFS_LIBRARY", str(PROGRAM.parents[1] / "lib/libfairfs.so"))
    sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "python"))
    import fairfs

    return fairfs.Client(directory / "cluster.toml", job=job)


@contextmanager
def write_checkpoint(directory: Path) -> Iterator[None]:
    """Write and remove files of 1 GiB during the block, in pieces of 1 MiB, and print the rate."""
    is_stopping, start_time, data = threading.Event(), time.monotonic(), os.urandom(MIB)

    def write_and_remove_files() -> int:
        mebibyte_count = 0
        with connect_library(directory, "checkpoint") as client:
            while not is_stopping.is_set():
                with client.open("/checkpoint", "x+") as file:
                    with ThreadPoolExecutor(CHECKPOINT_THREAD_COUNT) as writers:
                        list(writers.map(lambda index: file.write_at(index * MIB, data), range(1024)))
                client.unlink("/checkpoint")
                mebibyte_count += 1024
        return mebibyte_count

    with ThreadPoolExecutor(1) as pool:
        written = pool.submit(write_and_remove_files)
        try:
            time.sleep(1)
            yield
        finally:
            is_stopping.set()
        print(f"the checkpoint: {written.result() / (time.monotonic() - start_time):.0f} MiB/s", flush=True)


def create_through_library(directory: Path, rank: int, file_count: int) -> None:
    """A mount would create the files of one directory in turn."""
    client = connect_library(directory)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: client.open(f"/listing/{rank}-{index}", "x+").close(), range(file_count)))


def create_files(directory: Path, rank: int, file_count: int) -> None:
    for index in range(file_count):
        os.close(os.open(f"{directory}/{rank}-{index}", os.O_CREAT | os.O_WRONLY))


def write_files(directory: Path, rank: int, file_count: int) -> None:
    for index in range(file_count):
        descriptor = os.open(f"{directory}/{rank}-{index}", os.O_CREAT | os.O_WRONLY)
        os.write(descriptor, b"x" * HARD_FILE_SIZE)
        os.close(descriptor)


def stat_files(directory: Path, rank: int, file_count: int) -> None:
    for index in range(file_count):
        os.stat(f"{directory}/{rank}-{index}")


def remove_files(directory: Path, rank: int, file_count: int) -> None:
    for index in range(file_count):
        os.unlink(f"{directory}/{rank}-{index}")


def insert_rows(path: Path, rank: int, row_count: int) -> int:
    """Return the number of transactions that have failed."""
    error_count = 0
    for _ in range(row_count):
        try:
            with closing(sqlite3.connect(path)) as connection, connection:
                connection.execute("INSERT INTO results VALUES (randomblob(200))")
        except sqlite3.OperationalError:
            error_count += 1
    return error_count


def main() -> None:
    rows = ["import", "netcdf", "listing", "tar", "mdtest", "hard", "stat", "classic", "sqlite"]
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--rows", nargs="+", choices=rows, default=rows)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the file counts")
    parser.add_argument("--ranks", type=int, default=RANK_COUNT, help="of the rows mdtest and hard")
    parser.add_argument("--mounts", type=int, default=1, help="among which those ranks are divided")
    parser.add_argument("--flash", action="store_true", help="adds a modelled flash drive to each server")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        stack.callback(run_command, PROGRAM, "cluster", "down", "--dir", directory)
        # The disks are in memory, so their size bounds what the checkpoint can take.
        options = ["--servers", "8", "--disk-model", "--disk-size", "1GiB"]
        if arguments.flash:
            options += ["--flash-per-server", "1", "--flash-size", "1GiB"]
        run_command(PROGRAM, "cluster", "up", "--dir", directory, *options)
        os.environ["FAIRFS_CONFIG"] = str(directory / "cluster.toml")
        benchmark = Benchmark(directory, arguments.scale, arguments.ranks, arguments.mounts)
        for row in arguments.rows:
            getattr(benchmark, f"measure_{row}")()


if __name__ == "__main__":
    main()
