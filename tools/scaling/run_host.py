#!/usr/bin/env python3
"""Run one host's role in the scaled main job on separate machines. See tools/scaling/README.md."""
import argparse
import struct
import subprocess
import sys
from pathlib import Path
from typing import Any

from scaled_workload import DISK_MODEL, add_workload_arguments, build_workload, format_toml

ROLES = ("metadata", "storage", "prepare", "worker", "merge", "slow-disk")
PORTS_PER_METADATA_HOST = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=ROLES)
    parser.add_argument("index", type=int, nargs="?", default=0, help="the host's index within its role")
    parser.add_argument("--metadata-hosts", nargs="+", required=True)
    parser.add_argument("--storage-hosts", nargs="+", required=True)
    parser.add_argument("--worker-count", type=int, required=True)
    parser.add_argument("--key-file", type=Path, required=True, help="from 'fairfs key generate'")
    parser.add_argument(
        "--directory", type=Path, required=True, help="holds this host's configuration and data"
    )
    parser.add_argument("--output", type=Path, default=Path(), help="holds worker-INDEX/ and merged/")
    parser.add_argument("--fairfs", default="fairfs", help="the path of the program")
    parser.add_argument("--first-port", type=int, default=7000)
    parser.add_argument("--disk-size", default="6GiB")
    parser.add_argument("--disks-per-server", type=int, default=1)
    parser.add_argument("--flash-size", help="adds a file of this size to each server, in the pool flash")
    parser.add_argument("--no-disk-model", action="store_true")
    add_workload_arguments(parser)
    parser.add_argument("--mounts", type=int, default=0, help="for worker: run the jobs on this many mounts")
    parser.add_argument("--start-time", type=float, default=0, help="for worker: the Unix time of the start")
    parser.add_argument("--factor", type=float, default=1, help="for slow-disk: multiplies service times")
    return parser.parse_args()


def build_cluster(arguments: argparse.Namespace) -> dict[str, Any]:
    port = arguments.first_port
    model = {} if arguments.no_disk_model else {"model": DISK_MODEL}
    disks = [
        {"path": f"disk-{slot}", "size": arguments.disk_size, **model}
        for slot in range(arguments.disks_per_server)
    ]
    if arguments.flash_size:
        disks.append({"path": "flash", "size": arguments.flash_size, "pool": "flash"})
    return {
        "security": {"key_file": str(arguments.key_file.resolve())},
        "etcd": [
            {
                "client_address": f"{host}:{port + 1}",
                "peer_address": f"{host}:{port + 2}",
                "directory": "etcd",
            }
            for host in arguments.metadata_hosts
        ],
        "metadata": [
            {"address": f"{host}:{port}", "directory": "metadata"} for host in arguments.metadata_hosts
        ],
        "storage": [
            {"host": host, "port": port + PORTS_PER_METADATA_HOST, "disks": disks}
            for host in arguments.storage_hosts
        ],
    }


def list_commands(
    arguments: argparse.Namespace, cluster_path: Path, workload_path: Path
) -> list[list[object]]:
    """Return the arguments of the fairfs processes that the role runs concurrently."""
    index, count, output = arguments.index, arguments.worker_count, arguments.output
    daemon = ["--config", cluster_path, "daemon"]
    inputs = [workload_path, "--cluster", cluster_path]
    worker = ["--worker", f"{index}/{count}", "--start-time", arguments.start_time]
    worker += ["--mounts", arguments.mounts]
    worker_outputs = [output / f"worker-{worker_index}" for worker_index in range(count)]
    commands: dict[str, list[list[object]]] = {
        "metadata": [
            [*daemon, "etcd", "--index", index, "--bootstrap"],
            [*daemon, "metadata", "--index", index],
        ],
        "storage": [[*daemon, "storage", "--index", index]],
        "prepare": [["bench", "prepare", *inputs]],
        "worker": [["bench", "run", *inputs, *worker, "--output", output / f"worker-{index}"]],
        "merge": [["bench", "merge", *inputs, *worker_outputs, "--output", output / "merged"]],
    }
    return commands[arguments.role]


def main() -> int:
    arguments = parse_arguments()
    directory = arguments.directory
    if arguments.role == "slow-disk":
        # The factor is the first field of ControlBlock in src/disk/controlled_device.cc.
        with (directory / "disk-0.control").open("r+b") as control_file:
            control_file.write(struct.pack("d", arguments.factor))
        return 0
    directory.mkdir(parents=True, exist_ok=True)
    cluster_path, workload_path = directory / "cluster.toml", directory / "workload.toml"
    cluster_path.write_text(format_toml(build_cluster(arguments)))
    workload_path.write_text(format_toml(build_workload(len(arguments.storage_hosts), arguments)))
    processes = [
        subprocess.Popen([arguments.fairfs, *map(str, command)])
        for command in list_commands(arguments, cluster_path, workload_path)
    ]
    return max(abs(process.wait()) for process in processes)


if __name__ == "__main__":
    sys.exit(main())
