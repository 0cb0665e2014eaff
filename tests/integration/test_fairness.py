"""Shares on real processes. The modelled disks are so slow that they, not the CPUs, limit every job."""
import contextlib
import csv
import json
import os
import signal
import subprocess
import time
from collections import Counter

import pytest

from conftest import BINARY, COMMAND_TIMEOUT_S

MIB = 1 << 20
MIN_SHARE_FRACTION = 0.8
SETTLING_S = 2
WINDOW_S = 6
# Leaves time before the window for the benchmark's start and for the commands that a test runs.
DURATION_S = 15

# Overwrites of a prepared file need no metadata server once the file is open.
JOB_TEMPLATE = """
[[job]]
name = "{name}"
weight = {weight}
processes = {process_count}
operation = "write"
pattern = "random"
request_size = "128KiB"
file_size = "16MiB"
stripe_unit = "128KiB"
prepare = {{ pattern = "interleaved", processes = 16, request_size = "256KiB" }}
"""

# Jobs of equal weight on eight servers. Each process of `wide` uses one pair of them, `narrow` uses the first
# four, and `reader` all. Fairness on each server by itself gives `narrow` half of its share.
UNEQUAL_JOBS = """
[[job]]
name = "wide"
processes = 128
operation = "write"
pattern = "random"
request_size = "128KiB"
file_size = "512KiB"
files = "per_process"
stripe_count = 1

[[job]]
name = "narrow"
processes = 96
operation = "write"
pattern = "interleaved"
request_size = "128KiB"
file_size = "96MiB"
servers = [0, 1, 2, 3]

[[job]]
name = "reader"
processes = 48
operation = "read"
pattern = "random"
request_size = "256KiB"
file_size = "256MiB"
"""


def format_jobs(weights):
    """Return backlogged jobs, given a weight for each name. Each has more processes than any heavier job."""
    return "".join(
        JOB_TEMPLATE.format(name=name, weight=weight, process_count=48 + 48 // weight)
        for name, weight in weights.items()
    )


class Load:
    """A benchmark run of the given [[job]] tables."""

    def __init__(self, cluster, directory, jobs):
        self.directory = directory
        workload = directory / "workload.toml"
        header = f'name = "fairness"\nduration_s = {DURATION_S}\n'
        workload.write_text(header + jobs)
        self.command = [BINARY, "bench", "run", workload, "-o", directory, "--cluster", cluster.config_path]
        self.window_start_time = None

    @contextlib.contextmanager
    def run(self):
        """Run the block while the jobs run, then wait for the benchmark's end."""
        with subprocess.Popen(
            self.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        ) as benchmark:
            try:
                lines = []
                for line in benchmark.stdout:
                    lines.append(line)
                    if line.startswith("Running"):
                        break
                assert lines[-1].startswith("Running"), "".join(lines)
                time.sleep(SETTLING_S + 1)
                yield
                output, _ = benchmark.communicate(timeout=COMMAND_TIMEOUT_S)
                assert benchmark.returncode == 0, output
            finally:
                benchmark.kill()

    def start_window(self):
        """Measure from SETTLING_S after this call."""
        self.window_start_time = time.time() + SETTLING_S

    def compute_rates(self):
        """Return each job's MiB/s in the window."""
        report = json.loads((self.directory / "report.json").read_text())
        start_s = self.window_start_time - report["start_unix_us"] / 1e6
        end_s = min(start_s + WINDOW_S, DURATION_S)
        assert start_s > 0 and end_s - start_s >= WINDOW_S / 2, f"the window starts at {start_s} s"
        rates = Counter()
        with (self.directory / "trace.csv").open(newline="") as trace:
            for row in csv.DictReader(trace):
                if row["status"] == "ok" and start_s <= int(row["end_us"]) / 1e6 < end_s:
                    rates[row["job"]] += int(row["bytes"]) / MIB / (end_s - start_s)
        return rates


def check_shares(rates, weights):
    assert rates, "no request completed in the window"
    for name, weight in weights.items():
        expected_rate = sum(rates.values()) * weight / sum(weights.values())
        assert rates[name] >= MIN_SHARE_FRACTION * expected_rate, f"{name} in {dict(rates)}"


def start_slow_cluster(start_cluster, server_count, policy="fair"):
    settings = ["--set", "disk.bandwidth_mib_s=16", "--set", f"policy={policy}"]
    return start_cluster("--servers", server_count, "--etcd-members", 1, "--disk-model", *settings)


@pytest.fixture
def slow_cluster(start_cluster):
    """A cluster that takes at most 4 x 16 / 2 = 32 MiB/s of writes."""
    return start_slow_cluster(start_cluster, 4)


@pytest.mark.parametrize("policy", ["fair", "per_server"])
def test_jobs_of_unequal_width_get_their_shares_only_with_global_fairness(start_cluster, tmp_path, policy):
    load = Load(start_slow_cluster(start_cluster, 8, policy), tmp_path, UNEQUAL_JOBS)
    with load.run():
        load.start_window()
    weights = dict.fromkeys(["wide", "narrow", "reader"], 1)
    is_fair = policy == "fair"
    with contextlib.nullcontext() if is_fair else pytest.raises(AssertionError, match="^narrow in"):
        check_shares(load.compute_rates(), weights)


def test_jobs_get_their_weighted_shares(slow_cluster, tmp_path):
    weights = {"light": 1, "medium": 2, "heavy": 4}
    load = Load(slow_cluster, tmp_path, format_jobs(weights))
    with load.run():
        load.start_window()
    check_shares(load.compute_rates(), weights)


def test_shares_hold_with_every_metadata_server_stopped(slow_cluster, tmp_path):
    weights = {"light": 1, "heavy": 3}
    load = Load(slow_cluster, tmp_path, format_jobs(weights))
    pids = [
        slow_cluster.get_pid(f"metadata-{index}")
        for index in range(len(slow_cluster.load_config()["metadata"]))
    ]
    with load.run():
        try:
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            load.start_window()
            time.sleep(SETTLING_S + WINDOW_S)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
    check_shares(load.compute_rates(), weights)


def test_weight_change_takes_effect_on_running_jobs(slow_cluster, tmp_path):
    load = Load(slow_cluster, tmp_path, format_jobs({"promoted": 1, "other": 2}))
    with load.run():
        slow_cluster.run("job", "set", "promoted", "--weight", 6)
        load.start_window()
    check_shares(load.compute_rates(), {"promoted": 6, "other": 2})


def test_limit_holds_across_servers(slow_cluster, tmp_path):
    load = Load(slow_cluster, tmp_path, format_jobs({"limited": 4, "other": 1}))
    with load.run():
        slow_cluster.run("job", "set", "limited", "--limit", "4MiB/s")
        load.start_window()
    rates = load.compute_rates()
    assert 0 < rates["limited"] <= 4 * 1.25, dict(rates)
    assert rates["other"] > rates["limited"]


def test_jobs_of_one_account_share_its_weight(slow_cluster, tmp_path):
    members = ["part-0", "part-1", "part-2"]
    load = Load(slow_cluster, tmp_path, format_jobs(dict.fromkeys([*members, "single"], 1)))
    slow_cluster.run("account", "set", "group", "--weight", 1)
    with load.run():
        for name in members:
            slow_cluster.run("job", "set", name, "--account", "group")
        load.start_window()
    check_shares(load.compute_rates(), {**dict.fromkeys(members, 1), "single": 3})
