#!/usr/bin/env python3
"""32 clients of one job each keep 8 MiB in flight to two disks, which defer most of those writes.

With --control, each keeps one write in flight.
"""
import json
import subprocess
import tempfile
from pathlib import Path

from harness.build import PROGRAM
from harness.script import IS_CONTROL, exit_with_comparison

MAX_RETRY_COUNT = 2
WORKLOAD = f"""
name = "many-clients"
duration_s = 2
seed = 1
[cluster]
servers = 2
disk_size = "1GiB"
disk = {{ bandwidth_mib_s = 48, seek_ms = 4.5, flush_ms = 1.0 }}
[[job]]
name = "heavy"
processes = 32
processes_per_client = 1
queue_depth = {1 if IS_CONTROL else 32}
operation = "write"
pattern = "interleaved"
request_size = "256KiB"
file_size = "256MiB"
"""
with tempfile.TemporaryDirectory() as directory:
    workload_path, output_directory = Path(directory, "workload.toml"), Path(directory, "output")
    workload_path.write_text(WORKLOAD)
    subprocess.run([PROGRAM, "bench", "run", workload_path, "--output", output_directory], check=True)
    totals = json.loads((output_directory / "report.json").read_text())["jobs"][0]["totals"]
retry_count = totals["retry_count"] / totals["fragment_count"]
exit_with_comparison(f"at most {MAX_RETRY_COUNT} retries a write", retry_count, retry_count > MAX_RETRY_COUNT)
