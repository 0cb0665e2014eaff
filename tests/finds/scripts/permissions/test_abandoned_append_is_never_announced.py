"""An append that completes after its caller's timeout or death leaves mounts with old pages and sizes.

A job limit makes the append slow. With --control the library has no timeout and the process is not killed.
"""
import os
import subprocess
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import get_outcome
from harness.waiting import wait_until

HEADER = b"h" * 100
MAX_SIZE = 1 << 26
APPENDER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
for _ in range(2):
    print(flush=True)
    os.write(descriptor, b"x" * 1_000_000)
"""


def read_with_sendfile(file):
    with open(os.memfd_create("output"), "w+b", buffering=0) as output:
        while os.sendfile(output.fileno(), file.fileno(), output.tell(), MAX_SIZE):
            pass
        return os.pread(output.fileno(), MAX_SIZE, 0)


def check_reader(name, reader, expected):
    """Compare sendfile with `expected`, 4 s after read(2) has first returned it on the same descriptor."""
    wait_until(lambda: time.sleep(0.5) or os.pread(reader.fileno(), MAX_SIZE, 0) == expected, timeout_s=60)
    time.sleep(4)
    actual = read_with_sendfile(reader)
    print(f"{name}: expected {len(expected)} bytes with 0 zeros, got {len(actual)} with {actual.count(0)}")
    return actual != expected


def check_library_timeout(mount_point):
    import fairfs

    data = b"x" * (16 << 20)
    (mount_point / "library").write_bytes(HEADER)
    client = fairfs.Client(job="medium", timeout_s=None if IS_CONTROL else 1)
    with open(mount_point / "library", "rb") as reader, client.open("/library", "r+") as writer:
        print("the append returned", get_outcome(writer.append, data))
        time.sleep(1.5)
        read_with_sendfile(reader)
        return check_reader("library timeout", reader, HEADER + data)


def check_killed_process(mount_point):
    path = mount_point / "log"
    path.write_bytes(HEADER)
    with open(path, "rb") as reader:
        command = [sys.executable, "-c", APPENDER, path]
        with subprocess.Popen(command, env={"FAIRFS_JOB": "slow"}, stdout=subprocess.PIPE) as appender:
            appender.stdout.read(2)
            time.sleep(1)
            if not IS_CONTROL:
                appender.terminate()
        return check_reader("killed process", reader, HEADER + b"x" * 2_000_000)


with SharedCluster() as cluster:
    cluster.run("job", "set", "medium", "--limit", "2MiB/s")
    cluster.run("job", "set", "slow", "--limit", "100KiB/s")
    mount_point = cluster.mount()
    failures = [check_library_timeout(mount_point), check_killed_process(mount_point)]
sys.exit(report_verdict(any(failures)))
