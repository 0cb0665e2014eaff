"""Runs growing_slots.c on several mounts, optionally with pauses of a mount, and prints its events."""
import argparse
import collections
import importlib
import random
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import START_TIME, log_event


def force_elections(cluster, deadline):
    while time.monotonic() < deadline:
        time.sleep(random.uniform(1.5, 2.5))
        leader = cluster.find_leader()
        log_event(f"kill {leader}")
        cluster.kill(leader)
        time.sleep(1)
        cluster.start_daemons(leader)


def run_slots(options, duration_s, mount_count=3, process_count=2, group_count=2, pause_s=0, faults=()):
    """Return the event lines. `options` are the last three arguments of growing_slots."""
    with NamespaceCluster(3, mount_count, "1024MiB", uses_tmpfs=True) as cluster:
        program, slot_size = cluster.directory / "growing_slots", int(options[0])
        subprocess.run(["cc", "-O1", "-o", program, Path(__file__).with_name("growing_slots.c")], check=True)
        roots, names = [cluster.start_mount(node) for node in cluster.client_nodes], []
        for group in range(group_count):
            (roots[0] / f"g{group}").mkdir()
            state_path = cluster.directory / f"state{group}"
            state_path.write_bytes(bytes(5 << 20))
            for node, root in zip(cluster.client_nodes, roots):
                for index in range(process_count):
                    names.append(f"g{group}-{node}-{index}")
                    command = [program, root / f"g{group}", state_path, duration_s, *options]
                    cluster.start_on_node(names[-1], node, *command)
        deadline = time.monotonic() + duration_s
        if faults:
            settings = argparse.Namespace(
                output_directory=cluster.directory,
                seed=random.randrange(10000),
                duration_s=duration_s - 8,
                gap_s=[0.5, 3],
                long_fraction=0.03,
                faults=faults,
            )
            print(f"start time: {START_TIME}")
            if faults == ["elections"]:
                force_elections(cluster, deadline - 3)
            else:
                importlib.import_module("run_history").FaultInjector(cluster, settings).run_faults(0)
        while pause_s and time.monotonic() + pause_s < deadline:
            time.sleep(1)
            node = random.choice(cluster.client_nodes)
            cluster.send_signal(signal.SIGSTOP, node)
            time.sleep(pause_s)
            cluster.send_signal(signal.SIGCONT, node)
        lines = []
        for name in names:
            cluster.processes[name].wait(duration_s + 60)
            log = cluster.read_log(name)
            lines += [f"{line} {name}" for line in log.splitlines()]
        for group in range(group_count):
            state = (cluster.directory / f"state{group}").read_bytes()
            for epoch in range(struct.unpack_from("Q", state)[0] // 256):
                data = (roots[0] / f"g{group}" / str(epoch)).read_bytes()
                for number in range(epoch * 256, epoch * 256 + 256):
                    expected = bytes(1 + (number * 7 + index) % 251 for index in range(251)) * 262
                    offset = number % 256 * slot_size
                    actual = data[offset : offset + slot_size]
                    if state[8 + number] and actual != expected[:slot_size]:
                        lines.append(
                            f"LOST {chr(state[8 + number])} g{group} file={epoch} offset={offset}"
                            f" zeros={actual.count(0)}"
                        )
        for node in cluster.client_nodes:
            log = cluster.read_log(node)
            lines += [f"LOG {node} {line}" for line in log.splitlines()]
    return lines


def print_events(lines):
    groups = collections.defaultdict(list)
    for line in lines:
        groups[tuple(line.split()[:2])].append(line)
    print("slots:", sum(int(line.split()[2]) for line in groups.pop(("COUNT", "slots"), [])))
    for key, entries in sorted(groups.items()):
        print(f"{' '.join(key)}: {len(entries)}", *entries[: 0 if key[0] == "STALL" else 4], sep="\n    ")


def main():
    enter_private_namespaces()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("options", nargs=3)
    parser.add_argument("--duration-s", type=int, default=40)
    parser.add_argument("--counts", type=int, nargs=3, default=[3, 2, 2], help="mounts, processes, groups")
    parser.add_argument("--pause-s", type=float, default=0)
    parser.add_argument("--faults", nargs="+", default=[], help="fault names of run_history.py")
    arguments = parser.parse_args()
    lines = run_slots(
        arguments.options, arguments.duration_s, *arguments.counts, arguments.pause_s, arguments.faults
    )
    print_events(lines)
    return int(any(line.split()[0] not in ("COUNT", "STALL", "LOG") for line in lines))


if __name__ == "__main__":
    sys.exit(main())
