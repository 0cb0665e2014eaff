"""Records a history of two mounts and two library clients under random faults, and checks it."""
import argparse
import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import history_checker
import history_worker
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import START_TIME, log_event

FAULT_NAMES = [
    "isolate_client",
    "client_from_metadata",
    "client_from_leader",
    "client_from_server",
    "client_from_storage",
    "isolate_storage",
    "storage_from_metadata",
    "storage_from_leader",
    "storage_pair",
    "isolate_leader",
    "leader_from_etcd",
    "leader_from_storage",
    "leader_sees_only_etcd",
    "isolate_etcd",
    "isolate_rack",
    "split_cluster",
    "random_links",
    "kill_storage",
    "kill_leader",
    "kill_etcd",
    "pause_storage",
    "pause_leader",
    "pause_etcd",
    "pause_client",
    "pause_mount_node",
    "kill_library_client",
    "restart_cluster",
    "kill_all_metadata",
    "remount",
    "rebalance",
    "drain",
    "leader_from_clients",
    "isolate_metadata",
    "etcd_quorum_loss",
    "erase_disk",
]


def start_worker(cluster, node, output_directory, *options):
    name = f"worker-{node}"
    return cluster.start_on_node(
        name,
        node,
        sys.executable,
        Path(__file__).with_name("history_worker.py"),
        node,
        cluster.config_path,
        cluster.directory / node if node in cluster.processes else "-",
        output_directory / f"{node}.jsonl",
        cluster.directory / "stop",
        *options,
    )


class FaultInjector:
    def __init__(self, cluster, arguments):
        self.cluster, self.arguments, self.lock = cluster, arguments, threading.Lock()
        self.fault_log = open(arguments.output_directory / "faults.json", "w", buffering=1)
        self.busy_names, self.erase_lock = set(), threading.Lock()

    def choose_links(self, name, generator):
        cluster, leader = self.cluster, self.cluster.find_leader()
        client, server = generator.choice(cluster.client_nodes), generator.choice(cluster.storage_nodes)
        group = {
            "isolate_client": [client],
            "isolate_storage": [server],
            "isolate_leader": [leader],
            "isolate_etcd": [generator.choice(cluster.etcd_nodes)],
            "isolate_rack": [client, server],
            "isolate_metadata": cluster.metadata_nodes + cluster.etcd_nodes,
            "split_cluster": (
                generator.sample(cluster.storage_nodes, 2)
                + generator.sample(cluster.client_nodes, 2)
                + [generator.choice(cluster.metadata_nodes), generator.choice(cluster.etcd_nodes)]
            ),
        }.get(name)
        if group:
            return group, [node for node in cluster.nodes if node not in group]
        return {
            "client_from_metadata": ([client], cluster.metadata_nodes),
            "client_from_leader": ([client], [leader]),
            "client_from_server": ([client], [server]),
            "client_from_storage": ([client], cluster.storage_nodes),
            "storage_from_metadata": ([server], cluster.metadata_nodes),
            "storage_from_leader": ([server], [leader]),
            "storage_pair": ([server], [generator.choice([n for n in cluster.storage_nodes if n != server])]),
            "leader_from_clients": ([leader], cluster.client_nodes),
            "etcd_quorum_loss": (cluster.etcd_nodes, cluster.etcd_nodes),
            "leader_from_etcd": ([leader], cluster.etcd_nodes),
            "leader_from_storage": ([leader], cluster.storage_nodes),
            "leader_sees_only_etcd": ([leader], cluster.storage_nodes + cluster.client_nodes),
            "random_links": (generator.sample(cluster.nodes, 3), generator.sample(cluster.nodes, 4)),
        }[name]

    def inject_fault(self, name, generator, rule_id):
        cluster = self.cluster
        duration = (
            generator.uniform(21, 28)
            if generator.random() < self.arguments.long_fraction
            else generator.choice([0.3, 1, 1.6, 2.5, 3.5, 5, 8, 12])
        )
        event = {"name": name, "start": time.monotonic()}
        if name == "erase_disk":
            with self.erase_lock:
                if cluster.poll_problems(20):
                    return
                server = generator.choice(cluster.storage_nodes)
                event |= {"nodes": [server], "start": time.monotonic()}
                log_event(f"{name} {server}")
                cluster.wipe(server)
                cluster.start_daemons(server)
                time.sleep(5)
        elif name in ("rebalance", "drain"):
            disk = generator.randrange(len(cluster.storage_nodes))
            log_event(f"{name} (disk {disk})")
            command = ["rebalance", "--tolerance", "0.2"] if name == "rebalance" else ["disk", "drain", disk]
            event |= {
                "nodes": [],
                "result": cluster.try_run(*command, timeout_s=6 if name == "rebalance" else 0.7),
            }
            if name == "drain":
                event["keep_result"] = cluster.try_run("disk", "keep", disk)
        elif name.startswith(("kill", "pause", "restart", "remount")):
            client, mount = generator.choice(["c2", "c3"]), generator.choice(["c0", "c1"])
            names = {
                "storage": [generator.choice(cluster.storage_nodes)],
                "leader": [cluster.find_leader()],
                "etcd": [generator.choice(cluster.etcd_nodes)],
                "cluster": cluster.daemon_nodes,
                "client": [generator.choice([f"worker-{client}", mount])],
                "mount_node": [f"worker-{mount}", mount],
                "library_client": [f"worker-{client}"],
                "all_metadata": cluster.metadata_nodes,
                "remount": [mount],
            }[name.split("_", 1)[-1]]
            with self.lock:
                if self.busy_names & set(names):
                    return
                self.busy_names |= set(names)
            event |= {"nodes": [entry.removeprefix("worker-") for entry in names], "start": time.monotonic()}
            log_event(f"{name} {names} for {duration:.1f} s")
            if name == "remount":
                event["result"] = cluster.try_run("remount", cluster.directory / mount)
            elif name.startswith("pause"):
                for entry in names:
                    cluster.send_signal(signal.SIGSTOP, entry)
                time.sleep(duration)
                for entry in names:
                    cluster.send_signal(signal.SIGCONT, entry)
            else:
                cluster.kill(*names)
                time.sleep(min(duration, 5) if name == "restart_cluster" else duration)
                for entry in names:
                    if entry.startswith("worker"):
                        start_worker(cluster, client, self.arguments.output_directory)
                    else:
                        cluster.start_daemons(entry)
            self.busy_names -= set(names)
        else:
            sources, destinations = self.choose_links(name, generator)
            action, direction = generator.choice(
                ["drop", "drop", "drop", "reset", "reset", "lossy"]
            ), generator.choice(["two-way", "two-way", "outbound", "inbound"])
            event |= {
                "nodes": sources,
                "peers": destinations,
                "action": action,
                "direction": direction,
                "start": time.monotonic(),
            }
            log_event(
                f"{name} {sources} {direction} {action} for {duration:.1f} s"
                + (f" to {destinations}" if len(destinations) < 5 else "")
            )
            if direction == "inbound":
                sources, destinations = destinations, sources
            with self.lock:
                cluster.cut_links(sources, destinations, action, direction == "two-way", rule_id)
            time.sleep(duration)
            with self.lock:
                cluster.restore_links(rule_id)
        self.fault_log.write(json.dumps(event | {"end": time.monotonic()}) + "\n")

    def run_faults(self, thread_index):
        generator = random.Random(self.arguments.seed * 100 + thread_index)
        deadline = time.monotonic() + self.arguments.duration_s
        while time.monotonic() < deadline:
            time.sleep(generator.uniform(*self.arguments.gap_s))
            self.inject_fault(generator.choice(self.arguments.faults), generator, thread_index)


def main():
    enter_private_namespaces()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=120)
    parser.add_argument("--overlap", type=int, default=1, help="the number of concurrent fault sequences")
    parser.add_argument(
        "--long-fraction", type=float, default=0.15, help="the fraction of faults that exceed 20 s"
    )
    parser.add_argument("--gap-s", type=float, nargs=2, default=[1, 5])
    parser.add_argument("--storage-count", type=int, default=5)
    parser.add_argument("--racks", nargs="+", help="the failure domain of each storage server")
    parser.add_argument("--disk-model", action="store_true")
    parser.add_argument("--faults", nargs="+", default=FAULT_NAMES, choices=FAULT_NAMES)
    arguments = parser.parse_args()
    output_directory = arguments.output_directory = arguments.output_directory.resolve()
    output_directory.mkdir(parents=True)
    problems = []
    disk_options = (
        ", model = { bandwidth_mib_s = 128, seek_ms = 2, flush_ms = 3 }" if arguments.disk_model else ""
    )
    os.environ["FAIRFS_TEST_LOGS"] = str(output_directory / "logs")
    with NamespaceCluster(arguments.storage_count, 4, "384MiB", arguments.racks, disk_options) as cluster:
        (output_directory / "start_time").write_text(f"{START_TIME} {time.time() - time.monotonic()}")
        history_worker.create_initial_files(cluster.start_mount("c0"))
        cluster.start_mount("c1")
        for node in cluster.client_nodes:
            start_worker(cluster, node, output_directory)
        injector = FaultInjector(cluster, arguments)
        threads = [
            threading.Thread(target=injector.run_faults, args=[index]) for index in range(arguments.overlap)
        ]
        for thread in threads:
            thread.start()
        time.sleep(arguments.duration_s)
        for thread in threads:
            thread.join()
        log_event("all faults have ended")
        problems += [
            f"{name} exited with {process.returncode}"
            for name, process in cluster.processes.items()
            if process.poll() is not None
        ]
        problems += [f"90 s after the last fault: {problem}" for problem in cluster.poll_problems(90)]
        log_event("healthy" if not problems else str(problems))
        time.sleep(3)
        (cluster.directory / "stop").touch()
        deadline = time.monotonic() + 60
        for node in cluster.client_nodes:
            try:
                cluster.processes[f"worker-{node}"].wait(max(1, deadline - time.monotonic()))
            except subprocess.TimeoutExpired:
                problems.append(f"the worker of {node} did not finish in 60 s")
        cluster.kill(*cluster.daemon_nodes)
        for node in cluster.daemon_nodes:
            cluster.start_daemons(node)
        problems += [f"after the final restart: {problem}" for problem in cluster.poll_problems(60)]
        for node in ("c0", "c2"):
            try:
                start_worker(cluster, node, output_directory, "--final").wait(90)
            except subprocess.TimeoutExpired:
                problems.append(f"the final read of {node} did not finish in 90 s")
        log_event(f"fsck: {cluster.try_run('fsck')}")
    print("cluster problems:", problems)
    return 1 if history_checker.print_report(output_directory) or problems else 0


if __name__ == "__main__":
    sys.exit(main())
