"""After its session has expired, a handle of a file without write permission never reopens, and loses writes.

An ordinary user's process creates a file with mode 0444 through a mount, as cp, tar and git do, and keeps its
writable descriptor. The mount is paused for 25 s. --control creates the file with mode 0644.

1. Writes to a new segment fail with EACCES, although the descriptor is open for writing.
2. After a truncation, write(), fsync() and close() succeed, but the file stays empty for every other client.
"""
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, wait_until

import fairfs

WRITER = """
import os, sys
os.setgid(1234)
os.setuid(1234)
directory, mode = sys.argv[1], int(sys.argv[2], 8)
first = os.open(directory + "/first", os.O_WRONLY | os.O_CREAT, mode)
second = os.open(directory + "/second", os.O_WRONLY | os.O_CREAT, mode)
os.write(first, b"a" * 1000)
os.write(second, b"a" * 1000)
print("opened", flush=True)
sys.stdin.readline()
try:
    os.pwrite(first, b"b" * 1000, 2 << 20)
    print("success", flush=True)
except OSError as error:
    print(error, flush=True)
sys.stdin.readline()
try:
    reader = os.open(directory + "/second", os.O_RDONLY)
    os.pwrite(second, b"c" * 5000, 0)
    os.fsync(second)
    os.close(second)
    print("success", flush=True)
except OSError as error:
    print(error, flush=True)
"""


def run_writer_step(writer):
    writer.stdin.write("\n")
    writer.stdin.flush()
    return writer.stdout.readline().strip()


def main():
    with LocalCluster() as cluster:
        mount_point, mount_process = cluster.add_mount("mount")
        writer = subprocess.Popen(
            [
                "timeout",
                "-s",
                "KILL",
                "120",
                sys.executable,
                "-c",
                WRITER,
                mount_point,
                "644" if IS_CONTROL else "444",
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        writer.stdout.readline()
        mount_process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: cluster.get_status()["session_count"] == 0, 40, interval_s=1)
        finally:
            mount_process.send_signal(signal.SIGCONT)
        time.sleep(6)
        extension_result = run_writer_step(writer)
        print(f"1. a write at offset 2 MiB: expected success, got {extension_result}")
        client = fairfs.Client(timeout_s=30)
        with client.open("/second", "r+") as file:
            file.truncate(0)
        write_result = run_writer_step(writer)
        writer.wait()
        with client.open("/second") as file:
            contents = file.read_at(0, 10000)
        size = client.stat("/second").size
        print(f"2. a write of 5000 bytes, fsync and close: {write_result}")
        print(f"   expected size 5000, got size {size} and a read of {len(contents)} bytes")
    return 1 if extension_result != "success" or (write_result == "success" and size != 5000) else 0


if __name__ == "__main__":
    sys.exit(main())
