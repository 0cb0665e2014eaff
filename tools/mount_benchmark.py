#!/usr/bin/env python3
"""Measure unmodified programs on a mount, over the eight modelled disks of main-job-small.

main-job: that workload from real processes, and then through the library.
weights:  two fio jobs with weights 1:3 on one mount.
stream:   one dd or cp, on fairfs and on ceph-fuse, over the same kind of block device. Needs root.
"""
import argparse
import json
import os
import random
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "peers"))
from block_devices import create_block_devices  # noqa: E402
from ceph_cluster import CephCluster  # noqa: E402
from compare import BINARY_DIRECTORY, HOST, MIB, ROOT  # noqa: E402
from compare import enter_namespaces, load_settings, summarize_trace  # noqa: E402
from fairfs_cluster import FairfsCluster  # noqa: E402
from mount_load import run_workload  # noqa: E402
from processes import drop_page_cache, run_command  # noqa: E402

PROGRAM = BINARY_DIRECTORY / "fairfs"
WORKLOAD_PATH = ROOT / "workloads/main-job-small.toml"
WORKLOAD = tomllib.loads(WORKLOAD_PATH.read_text())
DISK_COUNT = WORKLOAD["cluster"]["servers"]
DISK_SIZE = 2 << 30
# The size in MiB, and a command that ends when its data is durable. It copies {0} to {1}.
STREAM_WRITES = [
    (8, "dd if={0} of={1} bs=64K oflag=dsync"),
    (32, "dd if={0} of={1} bs=1M oflag=dsync"),
    (256, "cp {0} {1} && sync {1}"),
    (256, "FAIRFS_WRITE_BEHIND=64MiB cp {0} {1} && sync {1}"),
]


def create_directory(stack: ExitStack) -> Path:
    return Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))


def mount_fairfs(stack: ExitStack, directory: Path, options: list[str]) -> Path:
    directory.mkdir()
    run_command(PROGRAM, "mount", directory, *(f"-o{option}" for option in options))
    stack.callback(run_command, PROGRAM, "umount", "--force", directory)
    return directory


def start_cluster(stack: ExitStack, weights: dict[str, float], is_modelled: bool = True) -> Path:
    directory = create_directory(stack)
    stack.callback(run_command, PROGRAM, "cluster", "down", "--dir", directory)
    run_command(
        PROGRAM,
        "cluster",
        "up",
        "--dir",
        directory,
        "--servers",
        DISK_COUNT,
        *["--disk-model"] * is_modelled,
        "--disk-size",
        DISK_SIZE,
    )
    os.environ["FAIRFS_CONFIG"] = str(directory / "cluster.toml")
    for name, weight in weights.items():
        run_command(PROGRAM, "job", "set", name, "--weight", weight)
    return directory


def measure_main_job(arguments: argparse.Namespace) -> None:
    with ExitStack() as stack:
        directory = start_cluster(stack, {job["name"]: job["weight"] for job in WORKLOAD["job"]})
        mounts = [
            mount_fairfs(stack, directory / f"mount{index}", arguments.mount_options)
            for index in range(arguments.mount_count)
        ]
        trace = run_workload(WORKLOAD | {"duration_s": arguments.duration_s}, mounts)
        print("mount:  ", summarize_trace(trace, arguments.duration_s))
    with ExitStack() as stack:
        directory = create_directory(stack)
        run_command(
            PROGRAM,
            "bench",
            "run",
            WORKLOAD_PATH,
            "--output",
            directory,
            "--set",
            f"duration_s={arguments.duration_s}",
        )
        print("library:", summarize_trace((directory / "trace.csv").read_text(), arguments.duration_s))


def measure_weights(arguments: argparse.Namespace) -> None:
    weights = {"light": 1.0, "heavy": 3.0}
    with ExitStack() as stack:
        mount = mount_fairfs(stack, start_cluster(stack, weights) / "mount", arguments.mount_options)

        def run_fio(job: str) -> float:
            (mount / job).mkdir()
            output = subprocess.check_output(
                [
                    "fio",
                    f"--name={job}",
                    f"--directory={mount / job}",
                    "--rw=write",
                    "--bs=1m",
                    "--size=16m",
                    "--numjobs=64",
                    "--time_based",
                    "--ramp_time=2",
                    f"--runtime={arguments.duration_s}",
                    "--group_reporting",
                    "--output-format=json",
                    *arguments.fio_options,
                ],
                env=os.environ | {"FAIRFS_JOB": job},
            )
            result = json.loads(output)["jobs"][0]
            return (result["write"]["bw_bytes"] + result["read"]["bw_bytes"]) / MIB

        with ThreadPoolExecutor() as pool:
            rates = dict(zip(weights, pool.map(run_fio, weights)))
    rate_per_weight = sum(rates.values()) / sum(weights.values())
    print(
        "; ".join(
            f"{job} {rate:.1f} MiB/s, {rate / weights[job] / rate_per_weight:.0%} of its share"
            for job, rate in rates.items()
        )
    )


def time_command(system: str, size_mib: int, command: str, source: Path, destination: Path) -> None:
    start_time = time.monotonic()
    run_command("sh", "-c", command.format(source, destination))
    rate = size_mib / (time.monotonic() - start_time)
    print(f"{system}: {command.format('SOURCE', 'DESTINATION')}: {rate:.1f} MiB/s", flush=True)


def generate_data(seed: int, size_mib: int) -> bytes:
    return random.Random(seed).randbytes(MIB) * size_mib


def measure_stream_on(system: str, arguments: argparse.Namespace) -> None:
    with ExitStack() as stack:
        directory = create_directory(stack)
        devices = create_block_devices(
            stack, BINARY_DIRECTORY, directory, DISK_COUNT, DISK_SIZE, WORKLOAD["cluster"]["disk"]
        )
        mount, source, copy = directory / "mount", directory / "source", directory / "copy"
        if system == "fairfs":
            cluster = FairfsCluster(stack, directory, BINARY_DIRECTORY, devices)
            os.environ["FAIRFS_CONFIG"] = str(cluster.config_path)
            mount_fairfs(stack, mount, arguments.mount_options)
        else:
            ceph = CephCluster(stack, directory, HOST, devices, load_settings("ceph", "default"))
            mount.mkdir()
            ceph.mount(mount)
        for index, (size_mib, command) in enumerate(STREAM_WRITES):
            source.write_bytes(generate_data(index, size_mib))
            time_command(system, size_mib, command, source, mount / str(index))
        if system == "ceph":
            ceph.drop_caches()
        drop_page_cache()
        # An earlier file, which has left the caches of the servers and of ceph-fuse.
        time_command(system, size_mib, "cp {0} {1}  # from the mount", mount / str(index - 1), copy)
        assert copy.read_bytes() == generate_data(index - 1, size_mib)


def measure_stream(arguments: argparse.Namespace) -> None:
    for system in arguments.systems:
        measure_stream_on(system, arguments)


def main() -> None:
    measurements = {"main-job": measure_main_job, "weights": measure_weights, "stream": measure_stream}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration-s", type=int, default=WORKLOAD["duration_s"])
    parser.add_argument("--mount-count", type=int, default=1, help="for main-job")
    parser.add_argument("--mount-option", dest="mount_options", action="append", default=[])
    parser.add_argument("--fio-option", dest="fio_options", action="append", default=[])
    parser.add_argument("--systems", nargs="+", choices=["fairfs", "ceph"], default=["fairfs", "ceph"])
    arguments = parser.parse_args()
    if arguments.measurement == "stream":
        enter_namespaces()
    for _ in range(arguments.repeats):
        measurements[arguments.measurement](arguments)
        sys.stdout.flush()


if __name__ == "__main__":
    main()
