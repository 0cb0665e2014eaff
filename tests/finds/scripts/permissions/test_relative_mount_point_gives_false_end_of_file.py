"""After `cd build; fairfs mount ../scratch; cd ..; rmdir build`, the mount cannot set the kernel's size.

With --control the directory `build` stays.
"""
import os
import subprocess
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

with SharedCluster() as cluster:
    working_directory, mount_point = cluster.directory / "build", cluster.directory / "scratch"
    working_directory.mkdir()
    mount_point.mkdir()
    cluster.mount_points.append(mount_point)
    subprocess.run([cluster.program, "mount", "../scratch"], cwd=working_directory, check=True, timeout=60)
    if not IS_CONTROL:
        working_directory.rmdir()
    with open(cluster.mount("other") / "file", "wb", buffering=0) as writer:
        writer.write(b"a" * 100)
        with open(mount_point / "file", "rb") as reader:
            output = os.memfd_create("output")
            os.sendfile(output, reader.fileno(), 0, 1000)
            writer.write(b"b" * 100)
            actual = os.sendfile(output, reader.fileno(), 0, 1000)
print(f"sendfile after another mount's write: expected 200, got {actual}")
sys.exit(report_verdict(actual != 200))
