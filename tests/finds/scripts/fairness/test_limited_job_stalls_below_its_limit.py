"""A job that uses a tenth of its limit is blocked for many seconds on an idle cluster (F3, B4).

The job makes 4 KiB random reads of a file on servers 0 and 1, and then one read of a file on servers 2 and 3.
With --control the job has no limit.
"""
import os
import random
import time

from harness.script import IS_CONTROL, KIB, MIB, exit_with_comparison
from harness.workloads import start_modelled_cluster

LIMIT_BYTES_PER_S = 4 * MIB
READ_PHASE_S = 3
FILE_SIZE = 256 * MIB
TIMEOUT_S = 120

with start_modelled_cluster(4, bandwidth_mib_s=128) as cluster:
    cluster.run("job", "set", "analysis", "--limit", 0 if IS_CONTROL else LIMIT_BYTES_PER_S)
    with cluster.connect_client(job="setup") as client:
        for directory, servers, size in (("/a", "0,1", FILE_SIZE), ("/b", "2,3", MIB)):
            client.make_directory(directory)
            cluster.run("layout", "set", directory, "--servers", servers)
            with client.open(f"{directory}/file", "w") as file:
                file.write_at(0, os.urandom(size))
    with cluster.connect_client(job="analysis", timeout_s=TIMEOUT_S) as client:
        with client.open("/a/file", "r") as file:
            start_time, byte_count = time.monotonic(), 0
            while time.monotonic() - start_time < READ_PHASE_S:
                byte_count += len(file.read_at(random.randrange(FILE_SIZE // (4 * KIB)) * 4 * KIB, 4 * KIB))
        print(f"first file: {byte_count / READ_PHASE_S / MIB:.2f} MiB/s for {READ_PHASE_S} s")
        with client.open("/b/file", "r") as file:
            start_time = time.monotonic()
            try:
                file.read_at(0, 4 * KIB)
            except OSError as error:
                print(f"the read failed: {error}")
            latency_s = time.monotonic() - start_time
exit_with_comparison("the 4 KiB read of the second file takes under 2 s", f"{latency_s:.3f} s", latency_s > 2)
