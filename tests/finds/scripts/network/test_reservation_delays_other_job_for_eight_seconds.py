#!/usr/bin/python3
"""A job with one write of 64 KiB in flight shares two servers with a job that is below its reservation.

The servers' links are the limit. In the control, modelled disks of the same rate are the limit instead.
"""
import time

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, exit_with_comparison
from link_jobs import build_workload
from link_load import Benchmark
from shaped_cluster import ShapedCluster

DURATION_S, LAYOUT = 14, "servers = [0, 1]"


class TestCluster(ShapedCluster):
    def write_config(self, path=None, munge_name=None):
        super().write_config(path, munge_name)
        model = "sparse = true, model = { bandwidth_mib_s = 24, seek_ms = 0.1, flush_ms = 0.1 }"
        if IS_CONTROL:
            self.config_path.write_text(self.config_path.read_text().replace("sparse = true", model))


enter_private_namespaces()
with TestCluster(storage_count=4, disk_count=1, disk_size="1GiB", client_count=2) as cluster:
    stream = Benchmark(
        cluster, "stream", build_workload("stream", "write", 64, "64KiB", DURATION_S, LAYOUT), "c0"
    )
    light = Benchmark(
        cluster, "light", build_workload("light", "write", 1, "64KiB", DURATION_S, LAYOUT), "c1"
    )
    for node in [] if IS_CONTROL else cluster.storage_nodes:
        cluster.limit_link(node, 200)
    start_time = stream.start()
    light.start()
    time.sleep(start_time + 1 - time.time())
    cluster.run("job", "set", "stream", "--reservation", "100MiB/s")
    stream.wait_for_trace()
    max_latency_s = max(
        end_s - start_s for job, _, start_s, end_s in light.wait_for_trace() if job == "light"
    )
    exit_with_comparison(
        "the light job's only request waits at most about 2 s", f"{max_latency_s:.1f} s", max_latency_s > 4
    )
