#!/usr/bin/env python3
"""Records clients during constant migration and faults, then destroys servers, and checks the record.

Needs root. The exit status is 1 after a violation. The record and the logs go to --output. The seed fixes the
choice of faults and calls, but not their timing. --suite runs several configurations, two at a time.
"""
import argparse
import collections
import contextlib
import json
import math
import os
import re
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from harness.build import use_python_package  # noqa: E402

use_python_package()

import audit_workloads  # noqa: E402
import migration_workloads  # noqa: E402
from audit import run_stream_model  # noqa: E402
from audit_checker import find_violations  # noqa: E402
from audit_workloads import Recorder  # noqa: E402
from harness.namespace_cluster import enter_private_namespaces  # noqa: E402
from migration_faults import CODES, FAULTS, KILLED_NODE, LIBRARY_NODE, MOUNT_NODES  # noqa: E402
from migration_faults import MODELLED_CLIENT_COUNT, MULTIPLE_LOSSES, RECOVERY_TIMEOUT_S  # noqa: E402
from migration_faults import OPTIONAL_FAULTS, SERVER_FAULTS, FaultInjector, TieredCluster  # noqa: E402

STOP_TIMEOUT_S = 120
WORKLOADS = audit_workloads.WORKLOADS | {
    "modelled": migration_workloads.run_modelled,
    "migrated_overwrites": migration_workloads.run_migrated_overwrites,
    "archive": migration_workloads.run_archive,
    "tree_migrator": migration_workloads.run_tree_migrator,
    "file_migrator": migration_workloads.run_file_migrator,
}
DEFAULT_WORKLOADS = WORKLOADS.keys() - {"migrated_overwrites"}
_ONE_CLIENT_WORKLOADS = ["sequential", "growing", "cached", "rewritten", "racing", "tiny", "bulk"]
CLIENTS = [
    client
    for client in audit_workloads.CLIENTS
    if client[0] not in _ONE_CLIENT_WORKLOADS or client[1] == "library"
]
CLIENTS += [("modelled", "library")] * MODELLED_CLIENT_COUNT
CLIENTS += [("migrated_overwrites", "library")] * 6
CLIENTS += [("archive", "library"), ("archive", "mount-b")]
CLIENTS += [("tree_migrator", "library")] + [("file_migrator", "library")] * 2
# audit_workloads uses the two indexes after its own clients.
_FREE_INDEXES = [index for index in range(60) if index - len(audit_workloads.CLIENTS) not in (0, 1)]
CLIENTS_BY_INDEX = dict(zip(_FREE_INDEXES, CLIENTS))
INTERRUPTIBLE_INDEXES = {"library": 60, KILLED_NODE: 61}
FAULT_INDEX, ARCHIVE_INDEX = 62, 63
_AFTER_MIGRATION = " ".join(
    ["--workloads modelled archive --faults", *MULTIPLE_LOSSES[2:] * 5, *SERVER_FAULTS]
)
_DURING_OVERWRITES = " ".join(
    ["--workloads migrated_overwrites archive --faults", *MULTIPLE_LOSSES[:2] * 10, *SERVER_FAULTS]
)
# Two sequences of runs. The disks of the first are in memory, and its flash fills up.
SUITE = [
    [
        "--code 8+2 --server-count 11 --hard-disk-mib 224 --flash-mib 96 --duration 160",
        "--code 2+2 --hard-disk-mib 384 --flash-mib 64 --duration 170 --keep-servers",
        "--code 4+2 --hard-disk-mib 448 --flash-mib 0 --duration 100 --keep-servers --streams 0 2",
    ],
    [
        f"--code 4+2 --duration 230 {_AFTER_MIGRATION}",
        f"--code 3+2 --duration 190 --keep-servers {_DURING_OVERWRITES}",
    ],
]


def run_role(directory, seed, role, argument, *other_arguments):
    """The main function of a client process."""
    if role == "setup":
        audit_workloads.create_files(directory)
        migration_workloads.create_archive(Recorder(directory, "modelled", "library", ARCHIVE_INDEX, seed))
    elif role == "final":
        audit_workloads.read_final_state(directory)
    elif role == "stream":
        run_stream_model(directory, int(argument), seed)
    elif role == "read":
        recorder = Recorder(directory, "modelled", "library", ARCHIVE_INDEX, seed)
        migration_workloads.read_all_files(recorder, argument, float(other_arguments[0]))
    else:
        if role == "interruptible":
            recorder_type, workload, name = migration_workloads.InterruptibleRecorder, "overwrite", argument
            index = INTERRUPTIBLE_INDEXES[name]
        else:
            recorder_type, index = Recorder, int(argument)
            workload, name = CLIENTS_BY_INDEX[index]
        recorder = recorder_type(directory, workload, name, index, seed)
        with contextlib.closing(WORKLOADS[workload](recorder)) as steps:
            for _ in steps:
                if (directory / "stop").exists():
                    break
                time.sleep(recorder.random.uniform(0, 0.04))


class Audit:
    def __init__(self, cluster, arguments):
        self._cluster, self._arguments = cluster, arguments
        self._recorder = Recorder(cluster.directory, "fault", "library", FAULT_INDEX, arguments.seed)
        self.failures = []

    def _start_client(self, name, *role):
        command = [sys.executable, "-B", __file__, "--seed", self._arguments.seed]
        command += ["--role", self._cluster.directory, *role]
        self._cluster.start_on_node(name, LIBRARY_NODE, *command)
        return name

    def _start_interruptible_client(self, interface_name):
        return self._start_client(f"interruptible-{interface_name}", "interruptible", interface_name)

    def _wait_for_clients(self, *names):
        deadline = time.monotonic() + STOP_TIMEOUT_S
        for name in names:
            process = self._cluster.processes[name]
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(max(deadline - time.monotonic(), 0))
            if process.returncode != 0:
                log = self._cluster.read_log(name)[-1500:]
                self.failures.append(f"{name} has exit status {process.returncode} (None: it hangs): {log}")
            process.kill()
            del self._cluster.processes[name]

    def _read_all_files(self, stage, timeout_s=60):
        log_event(f"reading at stage {stage}")
        self._wait_for_clients(self._start_client("reader", "read", stage, timeout_s))

    def _run_fsck(self):
        self._cluster.wait_until_healthy(RECOVERY_TIMEOUT_S)
        status, output = self._cluster.try_run("fsck", timeout_s=STOP_TIMEOUT_S)
        log_event(f"fsck: {output}")
        if status != 0:
            self.failures.append(f"fsck exited with {status}: {output}")

    def run_load(self):
        cluster, arguments = self._cluster, self._arguments
        cluster.run("pool", "set", "capacity", "--code", arguments.code)
        cluster.run("mkdir", "/modelled", "/archive")
        cluster.run("trash", "set", "/modelled", "--retention", "1d", "--min-age", "0")
        for name, node in zip(["mount-a", "mount-b"], MOUNT_NODES):
            (cluster.directory / name).symlink_to(cluster.start_mount(node))
        cluster.start_mount(KILLED_NODE)
        self._wait_for_clients(self._start_client("setup", "setup", ""))
        names = [
            self._start_client(f"{index}-{workload}-{name}", "client", index)
            for index, (workload, name) in CLIENTS_BY_INDEX.items()
            if workload in arguments.workloads
        ]
        if "overwrite" in arguments.workloads:
            names += map(self._start_interruptible_client, INTERRUPTIBLE_INDEXES)
        names += [self._start_client(f"stream-{index}", "stream", index) for index in arguments.streams]
        time.sleep(5)
        injector = FaultInjector(cluster, self._recorder, self._start_interruptible_client)
        deadline, faults = time.monotonic() + arguments.duration, []
        try:
            while time.monotonic() < deadline:
                faults = faults or self._recorder.random.sample(arguments.faults, len(arguments.faults))
                log_event(faults[-1])
                injector.inject_fault(faults.pop())
        except AssertionError as error:
            self.failures.append(str(error))
        (cluster.directory / "stop").touch()
        log_event("stopping the clients")
        self._wait_for_clients(*names)
        with self._recorder.record_call("cut_all_power") as call:
            call["dropped_write_count"] = cluster.cut_power(*cluster.daemon_nodes)
            cluster.start_daemons(*cluster.daemon_nodes)
        self._wait_for_clients(self._start_client("final", "final", ""))
        self._read_all_files("restarted")
        self._run_fsck()

    def _destroy_servers(self, names):
        with self._recorder.record_call(f"destroy_{len(names)}_servers", nodes=names):
            self._cluster.destroy_disks(names, self._cluster.slots)

    def lose_servers(self):
        cluster, random = self._cluster, self._recorder.random
        cluster.run("pool", "set", "capacity", "--code", self._arguments.code)
        log_event(cluster.run("migrate", "/").stderr.strip())
        *lost_names, third_name = random.sample(cluster.storage_nodes, 3)
        self._destroy_servers(lost_names)
        self._read_all_files("two_lost", timeout_s=15)
        running_names = [name for name in cluster.daemon_nodes if name not in lost_names]
        cluster.cut_power(*running_names)
        cluster.start_daemons(*running_names)
        self._read_all_files("two_lost_restarted", timeout_s=20)
        cluster.cut_power(third_name)
        self._read_all_files("third_down", timeout_s=45)
        cluster.replace_servers(lost_names)
        self._read_all_files("two_replaced")
        self._run_fsck()
        lost_names = random.sample(cluster.storage_nodes, 3)
        self._destroy_servers(lost_names)
        cluster.replace_servers(lost_names)
        self._read_all_files("three_lost")
        with self._recorder.record_call("find_damaged") as call:
            call["paths"] = cluster.run("find", "/", "--damaged").stdout.splitlines()


def log_event(text):
    print(f"{time.monotonic():.1f} {text}", flush=True)


def load_record(directory):
    """Return the calls in the order of their starts. A write of a killed client never ends."""
    calls = [json.loads(line) for path in directory.iterdir() for line in path.read_text().splitlines()]
    ended_ids = {call.get("id") for call in calls if call["operation"] == "write" and call["end"] < math.inf}
    calls = [call for call in calls if call["end"] < math.inf or call["id"] not in ended_ids]
    return sorted(calls, key=lambda call: call["start"])


def find_migration_violations(record):
    other_calls = [call for call in record if call["workload"] not in ("modelled", "migrator")]
    violations = find_violations(other_calls)
    calls = [call for call in record if call["workload"] == "modelled"]
    failed_calls = [call for call in calls if "error" in call]
    violations += [
        f"modelled: an application saw an error: {call}"
        for call in failed_calls
        if not migration_workloads.is_permitted_error(call)
    ]
    violations += migration_workloads.check_modelled([call for call in calls if "error" not in call])
    for listing in (call for call in record if call["operation"] == "find_damaged"):
        damaged_paths = {call["path"] for call in failed_calls if call.get("stage") == "three_lost"}
        if missing_paths := damaged_paths - set(listing["paths"]):
            violations.append(f"find --damaged omits {sorted(missing_paths)}")
    return violations


def print_counts(record):
    def count_calls(get_key):
        return dict(sorted(collections.Counter(filter(None, map(get_key, record))).items()))

    print("calls:", count_calls(lambda call: call["workload"]))
    print("faults:", count_calls(lambda call: call["workload"] == "fault" and call["operation"]))
    print("dropped writes:", sum(call.get("dropped_write_count", 0) for call in record))
    print("stages:", count_calls(lambda call: "stage" in call and (call["stage"], call.get("error", "ok"))))
    migrations = [call for call in record if call["workload"] == "migrator"]
    encoding_count = sum("error" not in call and "Encoded 0" not in call["message"] for call in migrations)
    print(f"migrate commands: {len(migrations)}, of which {encoding_count} encoded data")
    messages = (re.sub(r"\d+", "N", call["message"]) for call in migrations if "error" in call)
    for message, count in collections.Counter(messages).most_common(10):
        print(f"  {count} failed: {message}")
    calls = [call for call in record if call["workload"] not in ("fault", "migrator") and "stage" not in call]
    ended_calls = [call for call in calls if call["end"] < math.inf and "attributes" not in call]
    for call in sorted(ended_calls, key=lambda call: call["start"] - call["end"])[:3]:
        print(f"longest, {call['end'] - call['start']:.1f} s: {call}")


def run_cluster(arguments):
    enter_private_namespaces()
    os.environ["FAIRFS_TEST_LOGS"] = str(arguments.output / "logs")
    sizes_mib = arguments.hard_disk_mib, arguments.flash_mib
    with TieredCluster(arguments.server_count, *sizes_mib, arguments.tmpfs) as cluster:
        (cluster.directory / "record").mkdir()
        audit = Audit(cluster, arguments)
        try:
            audit.run_load()
            if not arguments.keep_servers:
                audit.lose_servers()
        except (AssertionError, subprocess.TimeoutExpired) as error:
            audit.failures.append(str(error))
        (arguments.output / "status.json").write_text(json.dumps(cluster.get_status(), indent=1))
        shutil.copytree(cluster.directory / "record", arguments.output / "record")
    (arguments.output / "failures.json").write_text(json.dumps(audit.failures))


def run_suite(arguments):
    def run_audit(directory, *options):
        with (directory / "output.txt").open("a") as output:
            command = [sys.executable, __file__, f"--seed={directory.name}", f"--output={directory}"]
            return subprocess.run([*command, *options], stdout=output, stderr=output).returncode

    def run_sequence(sequence_index):
        checks = {}
        for index, options in enumerate(SUITE[sequence_index]):
            (directory := arguments.output / str(arguments.seed + 2 * index + sequence_index)).mkdir()
            run_audit(directory, "--no-check", *options.split(), *["--tmpfs"] * (sequence_index == 0))
            checks[directory] = executor.submit(run_audit, directory, "--check")
        return checks

    with ThreadPoolExecutor(2 * len(SUITE)) as executor:
        first_checks, second_checks = executor.map(run_sequence, range(len(SUITE)))
    checks = first_checks | second_checks
    for directory in checks:
        print((directory / "output.txt").read_text())
    failed_seeds = [directory.name for directory, check in checks.items() if check.result() != 0]
    print(f"{len(failed_seeds)} of {len(checks)} runs failed", *failed_seeds)
    return int(bool(failed_seeds))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, help="the directory for the record and the logs")
    parser.add_argument("--suite", action="store_true", help="use five consecutive seeds")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=170, help="seconds in which faults start")
    parser.add_argument("--code", default=CODES[0], help="needs 2 parity chunks, and a spare server")
    parser.add_argument("--server-count", type=int, default=7)
    parser.add_argument("--hard-disk-mib", type=int, default=512)
    parser.add_argument("--flash-mib", type=int, default=256, help="0 omits the flash pool")
    parser.add_argument("--tmpfs", action="store_true", help="keep the disks in memory")
    parser.add_argument("--streams", nargs="+", default=[], help="indexes in STREAM_FILES of audit.py")
    parser.add_argument("--faults", nargs="+", choices=FAULTS + OPTIONAL_FAULTS, default=FAULTS)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=DEFAULT_WORKLOADS)
    parser.add_argument("--keep-servers", action="store_true", help="omit the loss of two and three servers")
    parser.add_argument("--check", action="store_true", help="only check the record in --output")
    parser.add_argument("--no-check", action="store_true", help="only write the record")
    parser.add_argument("--role", nargs="+", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if arguments.role:
        return run_role(Path(arguments.role[0]), arguments.seed, *arguments.role[1:])
    if not arguments.output:
        parser.error("--output is required")
    arguments.output.mkdir(parents=True, exist_ok=True)
    if arguments.suite:
        return run_suite(arguments)
    if not arguments.check:
        run_cluster(arguments)
    if arguments.no_check:
        return 0
    violations = json.loads((arguments.output / "failures.json").read_text())
    record = load_record(arguments.output / "record")
    print_counts(record)
    violations += find_migration_violations(record)
    print(*violations[:40], f"seed {arguments.seed}: {len(violations)} violations", sep="\n")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
