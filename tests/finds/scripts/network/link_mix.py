"""Runs jobs on separate client nodes against servers with limited links, and returns their requests."""
import sys
from dataclasses import dataclass

from link_load import Benchmark, use_cubic
from shaped_cluster import ShapedCluster


@dataclass
class Job:
    name: str
    node: str
    operation: str
    process_count: int
    request_size: str
    extra_keys: str = ""
    pattern: str = "random"
    file_size: str = "64MiB"

    def build_workload(self, duration_s, server_count):
        return f"""
duration_s = {duration_s}
cluster = {{ servers = {server_count} }}
[[job]]
name = "{self.name}"
processes = {self.process_count}
operation = "{self.operation}"
pattern = "{self.pattern}"
request_size = "{self.request_size}"
file_size = "{self.file_size}"
{self.extra_keys}
"""


class MixCluster(ShapedCluster):
    """`config_suffix` is appended to the cluster file, and `disk_model` applies to each hard disk."""

    def __init__(self, *arguments, config_suffix="", disk_model="", **options):
        super().__init__(*arguments, **options)
        self._config_suffix, self._disk_model = config_suffix, disk_model

    def bootstrap(self, **options):
        """With --cubic, all connections use CUBIC in place of the machine's default congestion control."""
        if "--cubic" in sys.argv:
            use_cubic(self)
        super().bootstrap(**options)

    def write_config(self, path=None, munge_name=None):
        super().write_config(path, munge_name)
        text = self.config_path.read_text()
        if self._disk_model:
            text = text.replace("sparse = true }", f"sparse = true, model = {self._disk_model} }}")
        self.config_path.write_text(text + self._config_suffix)


def compute_rate_mib_s(trace, job, start_s, end_s):
    byte_count = sum(size for name, size, _, time_s in trace if name == job and start_s <= time_s < end_s)
    return byte_count / (end_s - start_s) / (1 << 20)


def find_worst_window(trace, job, other_job, duration_s):
    """Return both jobs' MiB/s in the 10 s, after the first 2 s, in which `job` has its lowest fraction."""
    rates = [
        [compute_rate_mib_s(trace, name, start_s, start_s + 10) for name in (job, other_job)]
        for start_s in range(2, duration_s - 9)
    ]
    return min(rates, key=lambda pair: pair[0] / sum(pair))


def run_jobs(jobs, link_mbit_s, duration_s=20, server_count=2, prepare=None, run=None, **options):
    """Return the job, bytes, start and end of each request. `prepare` and `run` get the cluster."""
    options = {"disk_count": 1, "disk_size": "1GiB", "client_count": 3} | options
    with MixCluster(server_count, **options) as cluster:
        benchmarks = [
            Benchmark(cluster, job.name, job.build_workload(duration_s, server_count), job.node)
            for job in jobs
        ]
        if prepare:
            prepare(cluster)
        for node in cluster.storage_nodes if link_mbit_s else []:
            cluster.limit_link(node, link_mbit_s)
        start_time = [benchmark.start() for benchmark in benchmarks][0]
        if run:
            run(cluster, start_time)
        trace = [row for benchmark in benchmarks for row in benchmark.wait_for_trace()]
        print("problems:", cluster.get_status()["problems"], flush=True)
    for name in sorted({row[0] for row in trace}):
        rows = [row for row in trace if row[0] == name]
        rates = [
            sum(size for _, size, _, end_s in rows if second <= end_s < second + 2) / (2 << 20)
            for second in range(0, duration_s, 2)
        ]
        latencies = sorted(end_s - start_s for _, _, start_s, end_s in rows)
        print(
            f"RESULT {name}: MiB/s",
            *(f"{rate:.1f}" for rate in rates),
            f"; latency p50 {latencies[len(rows) // 2]:.3f} s, max {latencies[-1]:.2f} s",
        )
    return trace
