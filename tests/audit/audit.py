#!/usr/bin/env python3
"""Records clients of the library and of two mounts during faults, and checks the record.

Needs permission to mount, and the programs of scripts/build.sh. The exit status is 1 after a violation, and
the record and the logs are then kept. The seed fixes the choice of faults and calls, but not their timing.
"""
import argparse
import collections
import contextlib
import json
import multiprocessing
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("FAIRFS_BINARY", REPOSITORY / "build/bin/fairfs")).resolve()
os.environ.setdefault("FAIRFS_LIBRARY", str(BINARY.parents[1] / "lib/libfairfs.so"))
sys.path[:0] = [str(REPOSITORY / "python"), str(REPOSITORY / "tests")]

import audit_workloads  # noqa: E402
from audit_checker import find_violations  # noqa: E402
from audit_faults import COMPOUND_FAULTS, FAULTS, NETWORK_FAULTS, SINGLE_FAULTS  # noqa: E402
from audit_faults import SERVER_COUNT, FaultInjector, start_mount, wait_for_recovery  # noqa: E402
from audit_interfaces import INTERFACE_NAMES  # noqa: E402
from harness.disks import drop_unflushed_writes  # noqa: E402
from harness.local_cluster import LocalCluster  # noqa: E402
from harness.namespaces import enter_network_namespace  # noqa: E402
from stream_model import MIB, StreamModel  # noqa: E402

STOP_TIMEOUT_S = 120
# The maximum size and the write-behind of each file. The largest does not fit a mount's cache.
STREAM_FILES = [(3 * MIB, b"0"), (64 * MIB, b"0"), (64 * MIB, b"64MiB"), (400 * MIB, b"8MiB")]


def run_stream_model(directory, index, seed):
    max_size, write_behind = STREAM_FILES[index]
    paths = [directory / name / f"stream-{index}" / "file" for name in INTERFACE_NAMES[1:]]
    paths[0].parent.mkdir()
    os.setxattr(paths[0].parent, "user.fairfs.write_behind", write_behind)
    model = StreamModel(paths, max_size, seed * len(STREAM_FILES) + index)
    model.run_clients((directory / "stop").exists)
    print(f"stream-{index}: {dict(model.call_counts)}", *model.violations[:10], sep="\n", flush=True)
    if model.violations:
        sys.exit(f"stream-{index}: {len(model.violations)} violations")


def inject_faults(directory, arguments):
    """Inject each fault in turn, in a seeded order, until the duration has passed."""
    recorder = audit_workloads.Recorder(
        directory, "fault", "library", len(audit_workloads.CLIENTS) + 2, arguments.seed
    )
    injector = FaultInjector(LocalCluster(directory), recorder)
    deadline, names = time.monotonic() + arguments.duration, []
    while time.monotonic() < deadline:
        names = names or recorder.random.sample(arguments.faults, len(arguments.faults))
        print(f"{time.monotonic():.1f} {names[-1]}", flush=True)
        injector.inject_fault(names.pop())


def record_calls(cluster, arguments, cleanup):
    """Run the clients and the faults. Yields a message for each process that fails or hangs."""

    def start_process(name, function, *function_arguments):
        process = multiprocessing.get_context("spawn").Process(
            name=name, target=function, args=(cluster.directory, *function_arguments)
        )
        process.start()
        cleanup.callback(process.kill)
        return process

    def wait_for_processes(processes, timeout_s):
        deadline = time.monotonic() + timeout_s
        for process in processes:
            process.join(max(deadline - time.monotonic(), 0))
            if process.exitcode != 0:
                yield f"process {process.name} has exit status {process.exitcode} (None: it hangs)"

    yield from wait_for_processes([start_process("setup", audit_workloads.create_files)], STOP_TIMEOUT_S)
    clients = [
        start_process(str(client), audit_workloads.run_client, index, arguments.seed)
        for index, client in enumerate(audit_workloads.CLIENTS)
        if client[0] in arguments.workloads
    ]
    if arguments.streams:
        clients += [
            start_process(f"stream-{index}", run_stream_model, index, arguments.seed)
            for index in range(len(STREAM_FILES))
        ]
    time.sleep(2)
    yield from wait_for_processes(
        [start_process("faults", inject_faults, arguments)], arguments.duration + 3 * STOP_TIMEOUT_S
    )
    (cluster.directory / "stop").touch()
    yield from wait_for_processes(clients, STOP_TIMEOUT_S)
    cluster.control("kill", "--server", "all")
    for server in range(SERVER_COUNT):
        drop_unflushed_writes(cluster, server)
    cluster.control("up")
    yield from wait_for_processes([start_process("final", audit_workloads.read_final_state)], STOP_TIMEOUT_S)
    wait_for_recovery(cluster)
    print("fsck:", cluster.run("fsck").stdout.strip())


def run_cluster(directory, arguments):
    cluster, failures = LocalCluster(directory), []
    (directory / "record").mkdir()
    has_network_faults = not NETWORK_FAULTS.keys().isdisjoint(arguments.faults)
    if has_network_faults:
        enter_network_namespace()
    cluster.control("up", "--servers", SERVER_COUNT, "--disk-model", "--disk-size", arguments.disk_size)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.control, "down")
        for name in INTERFACE_NAMES[1:]:
            start_mount(cluster, name, has_own_gid=has_network_faults)
            cleanup.callback(cluster.run, "umount", "--force", directory / name)
        try:
            failures.extend(record_calls(cluster, arguments, cleanup))
        except (AssertionError, RuntimeError) as error:
            failures.append(str(error))
    return failures


def check_record(directory, workloads):
    record = [
        json.loads(line)
        for path in (directory / "record").iterdir()
        for line in path.read_text().splitlines()
    ]
    calls_by_workload = collections.defaultdict(list)
    for call in record:
        calls_by_workload[call["workload"]].append(call)
    for workload, calls in sorted(calls_by_workload.items()):
        longest = max(calls, key=lambda call: call["end"] - call["start"])
        operation = longest.get("read_path", longest["operation"])
        print(
            f"{workload}: {len(calls)} calls, longest {longest['end'] - longest['start']:.1f} s "
            f"({operation} through {longest['interface']} from {longest['start']:.1f})"
        )
    missing_workloads = set(workloads) - calls_by_workload.keys()
    return find_violations(record) + [f"{workload}: no call completed" for workload in missing_workloads]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="seconds in which faults start")
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=FAULTS,
        default=list(SINGLE_FAULTS),
        metavar="FAULT",
        help=f"any of {', '.join(FAULTS)}",
    )
    parser.add_argument(
        "--compound",
        dest="faults",
        action="store_const",
        const=list(COMPOUND_FAULTS),
        help="select the faults that combine damage, power losses and staggered restarts",
    )
    parser.add_argument(
        "--workloads",
        nargs="+",
        choices=audit_workloads.WORKLOADS,
        default=list(audit_workloads.WORKLOADS),
        metavar="WORKLOAD",
        help=f"any of {', '.join(audit_workloads.WORKLOADS)}",
    )
    parser.add_argument(
        "--streams", action="store_true", help="add large writes, and readers that the mounts read ahead for"
    )
    parser.add_argument("--disk-size", default="512MiB", help="small disks make the cleaner run")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs of a clean run too")
    parser.add_argument("--check", type=Path, metavar="DIRECTORY", help="only check a kept record")
    arguments = parser.parse_args()
    directory = arguments.check or Path(tempfile.mkdtemp(prefix="fairfs-audit-"))
    violations = [] if arguments.check else run_cluster(directory, arguments)
    violations += check_record(directory, arguments.workloads)
    print(*violations[:40], f"seed {arguments.seed}: {len(violations)} violations", sep="\n")
    if violations:
        sys.exit(f"The record and the logs are in {directory}")
    if arguments.keep:
        print(f"The record and the logs are in {directory}")
    elif not arguments.check:
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
