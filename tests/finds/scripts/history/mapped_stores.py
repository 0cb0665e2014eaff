"""Runs store_after_fstat.c on three mounts, and compares the files with the synced stores."""
import random
import subprocess
import time
from pathlib import Path

import run_slots
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import START_TIME

FILE_COUNT = 16


def inject_faults(cluster, fault, deadline):
    """`fault` is election, remount, or metadata or storage for a partition of one mount from those."""
    if fault == "election":
        return run_slots.force_elections(cluster, deadline)
    while time.monotonic() < deadline:
        time.sleep(random.uniform(1, 2))
        node = random.choice(["c1", "c2"])
        if fault == "remount":
            cluster.try_run("remount", cluster.directory / node)
            continue
        cluster.cut_links([node], cluster.metadata_nodes if fault == "metadata" else cluster.storage_nodes)
        time.sleep(random.uniform(1.6, 3))
        cluster.restore_links()


def run_stores(size_method, fault, duration_s):
    """Return the numbers of lost stores and of SIGBUS signals. `fault` may be None."""
    enter_private_namespaces()
    with NamespaceCluster(3, 3, uses_tmpfs=True) as cluster:
        program, source = cluster.directory / "store", Path(__file__).with_name("store_after_fstat.c")
        subprocess.run(["cc", "-O1", "-o", program, source], check=True)
        roots, names = [cluster.start_mount(node) for node in cluster.client_nodes], {}
        for file_name in (f"f{number}" for number in range(FILE_COUNT)):
            (roots[0] / file_name).touch()
            for index, node in enumerate(["c0"] + ["c1", "c2"] * 3):
                name = f"{file_name}-{node}-{index}"
                names[name] = file_name
                path = roots[int(node[1])] / file_name
                cluster.start_on_node(name, node, program, path, duration_s, index, size_method)
        if fault:
            inject_faults(cluster, fault, time.monotonic() + duration_s - 4)
        exit_codes = {cluster.processes[name].wait(duration_s + 60) for name in names}
        store_count, signals, losses = 0, [], []
        for name, file_name in names.items():
            data = (roots[0] / file_name).read_bytes()
            for line in cluster.read_log(name).splitlines():
                if line.startswith("SIGBUS"):
                    signals.append(f"{name}: {line}")
                    continue
                offset, sync_time = int(line.split()[0]), float(line.split()[1]) - START_TIME
                store_count += 1
                if data[offset] != 2:
                    sizes = line.split(maxsplit=2)[2]
                    losses.append(f"{name} at {sync_time:.2f} s: byte {offset} is {data[offset]}; {sizes}")
        logs = [cluster.read_log(node) for node in cluster.client_nodes]
        warnings = [line for log in logs for line in log.splitlines() if "[warning]" in line]
    print("expected: no SIGBUS, and each stored byte is 2 after its msync has returned 0")
    print(f"got: {len(losses)} of {store_count} stores lost, {len(signals)} SIGBUS, exit codes {exit_codes}")
    print(*losses[:8], *signals[:8], *warnings[:3], sep="\n")
    return len(losses), len(signals)
