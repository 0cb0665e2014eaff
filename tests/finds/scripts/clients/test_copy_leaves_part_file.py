"""put and get leave a .part file without SIGKILL: after SIGHUP, and under timeout(1).

With --control, each command gets a single SIGTERM on a healthy cluster.
"""
import os
import signal
import subprocess
import sys
import time

from harness.build import PROGRAM
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

TRIAL_COUNT = 5


def interrupt_command(arguments, signal_number):
    process = subprocess.Popen([PROGRAM, *arguments], stderr=subprocess.DEVNULL)
    time.sleep(0.5)
    process.send_signal(signal.SIGTERM if IS_CONTROL else signal_number)
    process.wait(timeout=60)


def run_with_timeout(arguments):
    if IS_CONTROL:
        return interrupt_command(arguments, signal.SIGTERM)
    subprocess.run(["timeout", "0.5", PROGRAM, *arguments], stderr=subprocess.DEVNULL, timeout=60)


def count_part_files(names):
    return sum(name.endswith(".part") for name in names)


signal.signal(signal.SIGHUP, signal.SIG_DFL)  # nohup would pass on SIG_IGN.
with LocalCluster() as cluster:
    source = cluster.directory / "source"
    source.write_bytes(os.urandom(1 << 20) * 96)
    cluster.run("put", source, "/source")
    cluster.run("job", "set", "slow", "--limit", "8MiB/s")
    triggers = {
        "SIGHUP": lambda arguments: interrupt_command(arguments, signal.SIGHUP),
        "timeout": run_with_timeout,
    }
    failures = []
    for name, trigger in triggers.items():
        local_directory = cluster.directory / name
        local_directory.mkdir()
        cluster.run("mkdir", name)
        for _ in range(TRIAL_COUNT):
            trigger(["put", "--job", "slow", source, f"{name}/copy"])
            trigger(["get", "--job", "slow", "/source", local_directory / "copy"])
        remote_names = cluster.run("ls", name).stdout.split()
        failures.append(
            report_difference(f".part files of {TRIAL_COUNT} puts, {name}", 0, count_part_files(remote_names))
        )
        local_count = count_part_files(os.listdir(local_directory))
        failures.append(report_difference(f".part files of {TRIAL_COUNT} gets, {name}", 0, local_count))
sys.exit(any(failures))
