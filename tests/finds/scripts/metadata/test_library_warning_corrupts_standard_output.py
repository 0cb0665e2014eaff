"""libfairfs writes its warning about an expired session into the application's standard output.

A program copies a file to its standard output and is suspended halfway until its session has expired.
--control does not suspend it.
"""
import signal
import subprocess
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL
from harness.waiting import poll_until

import fairfs

READER = """
import os, sys, fairfs
with fairfs.Client().open("/file") as file:
    os.write(1, file.read_at(0, 5))
    sys.stdin.readline()
    os.write(1, file.read_at(5, 5))
"""


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        with fairfs.Client() as client, client.open("/file", "w") as file:
            file.write_at(0, b"0123456789")
        del client, file
        reader = subprocess.Popen(
            [sys.executable, "-c", READER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        output = reader.stdout.read(5)
        if not IS_CONTROL:
            reader.send_signal(signal.SIGSTOP)
            poll_until(lambda: cluster.get_status()["session_count"] == 0, 40, interval_s=1)
            reader.send_signal(signal.SIGCONT)
        time.sleep(2)
        output += reader.communicate(b"\n", timeout=30)[0]
    print("expected: b'0123456789'")
    print("got:", output)
    return 0 if output == b"0123456789" else 1


if __name__ == "__main__":
    sys.exit(main())
