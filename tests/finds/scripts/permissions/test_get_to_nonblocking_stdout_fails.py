"""`get FILE /dev/stdout` stops after 64 KiB if standard output is a nonblocking pipe.

The control uses a blocking pipe.
"""
import os
import subprocess
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

SIZE = 1 << 20
with SharedCluster() as cluster:
    (cluster.local_directory / "data").write_bytes(b"x" * SIZE)
    cluster.run("put", cluster.local_directory / "data", "/data")
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, IS_CONTROL)
    process = subprocess.Popen(
        ["timeout", "60", cluster.program, "get", "/data", "/dev/stdout"], stdout=write_descriptor
    )
    os.close(write_descriptor)
    time.sleep(3)
    with open(read_descriptor, "rb") as pipe:
        byte_count = len(pipe.read())
    print(f"expected: {SIZE} bytes, status 0; got: {byte_count} bytes, status {process.wait()}")
sys.exit(report_verdict(byte_count != SIZE))
