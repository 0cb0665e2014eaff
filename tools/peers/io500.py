#!/usr/bin/env python3
"""Run the IO500's ior and mdtest phases through mounts, on the block devices of compare.py. Needs root.

Takes `ior` and `mdtest` 4.0, built with Open MPI, from PATH. The options and order of the phases are the
IO500's. The result is not an IO500 score: the stonewall time is under 300 s, and there is no find phase.
"""
import argparse
import os
import re
import shutil
import tomllib
from contextlib import ExitStack
from pathlib import Path

from compare import ROOT, add_common_arguments, deploy_system, enter_namespaces, load_settings
from gluster_cluster import GlusterCluster
from processes import run_command

MPIRUN = (
    "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --timeout 600"
    " --mca pml ob1 --mca btl self,vader --mca mpi_yield_when_idle 1 --mca oob_tcp_if_include lo"
)
IOR = "ior --dataPacketType=timestamp -a POSIX -C -Q 1 -g -G 271 -k -e -O stoneWallingStatusFile={status}"
MDTEST = "mdtest --dataPacketType=timestamp -a POSIX -n 1000000 -F -P -G 271 -N 1 -x {status}"
COMMANDS = {
    "ior-easy": f"{IOR} -o ior-easy/file -t 2m -b 9920000m -F",
    "ior-hard": f"{IOR} -o ior-hard/file -t 47008 -b 47008 -s 10000000",
    "mdtest-easy": f"{MDTEST} -d mdtest-easy -u -L",
    "mdtest-hard": f"{MDTEST} -d mdtest-hard -t -w 3901 -e 3901",
}
# The options of each action, and the label of its rate in the output.
ACTIONS = {
    "ior-write": ("-w -D {stonewall_s} -O stoneWallingWearOut=1", "write"),
    "ior-read": ("-r -R", "read"),
    "mdtest-write": ("-C -Y -W {stonewall_s}", "File creation"),
    "mdtest-stat": ("-T", "File stat"),
    "mdtest-read": ("-E -X", "File read"),
    "mdtest-delete": ("-r", "File removal"),
}
PHASES = """
    ior-easy-write mdtest-easy-write ior-hard-write mdtest-hard-write ior-easy-read mdtest-easy-stat
    ior-hard-read mdtest-hard-stat mdtest-easy-delete mdtest-hard-read mdtest-hard-delete
""".split()


def run_phase(phase: str, directory: Path, mounts: list[Path], arguments: argparse.Namespace) -> str:
    """Return the rate, and for ior also the size and duration."""
    program, difficulty, action = phase.split("-")
    test_name = f"{program}-{difficulty}"
    options, label = ACTIONS[f"{program}-{action}"]
    command = f"{COMMANDS[test_name]} {options}".format(
        status=directory / f"{test_name}.stonewall", stonewall_s=arguments.stonewall_s
    )
    contexts = [f"-n {arguments.ranks_per_mount} --wdir {mount} {command}" for mount in mounts]
    output = run_command("sh", "-c", f"{MPIRUN} {' : '.join(contexts)} 2>&1")
    if arguments.verbose:
        print(output, flush=True)
    match = re.search(rf"^ *{label} +([\d.]+)", output, re.MULTILINE)
    if not match or re.search(r"error|incorrect|failed", output, re.IGNORECASE):
        raise RuntimeError(f"{phase} failed: {output}")
    if program == "mdtest":
        return f"{float(match[1]):.0f}/s"
    total_s = float(output[match.start() :].splitlines()[0].split()[-2])
    return f"{float(match[1]):.0f} MiB/s for {total_s:.1f} s"


def measure_system(system: str, arguments: argparse.Namespace) -> None:
    hardware = tomllib.loads((ROOT / "workloads/main-job-small.toml").read_text())["cluster"]
    settings = load_settings(system, "io500") | dict(arguments.settings)
    with ExitStack() as stack:
        cluster, directory, _ = deploy_system(stack, system, settings, hardware, arguments)
        if isinstance(cluster, GlusterCluster):
            raise ValueError("--systems gluster is not supported")
        mounts = [directory / f"mount{index}" for index in range(arguments.mount_count)]
        for mount in mounts:
            mount.mkdir()
            cluster.mount(mount)
        for test_name in COMMANDS:
            (mounts[0] / test_name).mkdir()
        for phase in PHASES:
            print(f"{phase} {system}: {run_phase(phase, directory, mounts, arguments)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stonewall-s", type=int, default=5)
    parser.add_argument("--mount-count", type=int, default=4)
    parser.add_argument("--ranks-per-mount", type=int, default=4)
    parser.add_argument("--verbose", action="store_true", help="print the output of ior and mdtest")
    add_common_arguments(parser, ["fairfs-flash-ec", "ceph-pool"])
    parser.set_defaults(disk_size="3GiB", flash_size="4GiB")
    arguments = parser.parse_args()
    for program in ("ior", "mdtest", "mpirun.openmpi"):
        if not shutil.which(program):
            parser.error(f"{program} is not in PATH")
    enter_namespaces()
    # Each mount counts as a node, so that a rank reads what another mount has written.
    os.environ["IOR_FAKE_NODES"] = str(arguments.mount_count)
    os.environ["IOR_FAKE_TASK_PER_NODES"] = str(arguments.ranks_per_mount)
    for _ in range(arguments.repeats):
        for system in arguments.systems:
            measure_system(system, arguments)


if __name__ == "__main__":
    main()
