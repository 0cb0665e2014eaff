"""Helpers that build one-job workloads and compute rates from their traces."""


def build_workload(name, operation, process_count, request_size, duration_s, extra_keys=""):
    return f"""
duration_s = {duration_s}
cluster = {{ servers = 4 }}
[[job]]
name = "{name}"
processes = {process_count}
operation = "{operation}"
pattern = "random"
request_size = "{request_size}"
stripe_unit = "{request_size}"
file_size = "128MiB"
{extra_keys}
"""


def compute_rate_mib_s(trace, job, start_s, end_s):
    byte_count = sum(size for name, size, _, time_s in trace if name == job and start_s <= time_s < end_s)
    return byte_count / (end_s - start_s) / (1 << 20)
