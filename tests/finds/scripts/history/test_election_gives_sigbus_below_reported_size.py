"""Around a change of the metadata leader, a load below the size that fstat has returned gives SIGBUS.

One mount extends files. Readers on two other mounts call fstat and load the last byte from a mapping.
The leader is killed every 3 s, except with --control. This is a race of 60 s.
"""
import subprocess
import sys
import time
from pathlib import Path

import run_slots
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import START_TIME

DURATION_S = 60
FILE_COUNT = 8
READER_COUNT = 3


def main():
    enter_private_namespaces()
    with NamespaceCluster(3, 3, "1024MiB", uses_tmpfs=True) as cluster:
        program, names = cluster.directory / "follow_size", []
        subprocess.run(["cc", "-O1", "-o", program, Path(__file__).with_name("follow_size.c")], check=True)
        roots = {node: cluster.start_mount(node) for node in cluster.client_nodes}
        for index in range(FILE_COUNT):
            (roots["c0"] / f"f{index}").touch()
            for number, node in enumerate(["c0"] + ["c1", "c2"] * READER_COUNT):
                names.append(f"f{index}-{node}-{number}")
                role = "write" if node == "c0" else "read"
                cluster.start_on_node(names[-1], node, program, role, roots[node] / f"f{index}", DURATION_S)
        print(f"start time: {START_TIME:.3f}")
        if "--control" not in sys.argv:
            run_slots.force_elections(cluster, time.monotonic() + DURATION_S - 4)
        lines = []
        for name in names:
            if cluster.processes[name].wait(DURATION_S + 60) != 0:
                lines.append(f"ERROR exit {name}")
            log = cluster.read_log(name)
            lines += [f"{line} {name}" for line in log.splitlines()]
    print("expected: no SIGBUS, and the byte 1 from each load")
    print("got:", end=" ")
    run_slots.print_events(lines)
    return int(any(not line.startswith("COUNT") for line in lines))


if __name__ == "__main__":
    sys.exit(main())
