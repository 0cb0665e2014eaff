"""`read` on a new descriptor must return the data of a finished write on another mount.

Only shell commands run, and there is no fault. Mount A replaces the contents of a file with `cp`, and mount B
reads it with `cat`. B reads version 2 less than a second after it was written, and then returns version 2
again after A has written and closed version 3. With --control, B waits 2 s before it reads version 2.
"""
import subprocess
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

VERSIONS = {1: b"1" * MIB, 2: b"2" * MIB, 3: b"3" * (MIB + 1000)}


def describe_data(data):
    return f"{len(data)} bytes, " + ", ".join(
        f"{data.count(value)} x {chr(value)!r}" for value in sorted(set(data))
    )


with LocalCluster() as cluster:
    writer_mount, reader_mount = cluster.start_mount("a"), cluster.start_mount("b")

    def write_version(number):
        (cluster.directory / "source").write_bytes(VERSIONS[number])
        subprocess.run(["cp", cluster.directory / "source", writer_mount / "file"], check=True, timeout=30)

    def read_file():
        return subprocess.run(
            ["cat", reader_mount / "file"], check=True, capture_output=True, timeout=30
        ).stdout

    write_version(1)
    time.sleep(2)
    assert read_file() == VERSIONS[1]
    write_version(2)
    if IS_CONTROL:
        time.sleep(2)
    assert read_file() == VERSIONS[2]
    time.sleep(2)
    write_version(3)
    assert cluster.read_file("/file") == VERSIONS[3]
    print("expected:", describe_data(VERSIONS[3]))
    is_stale = False
    for delay in (2, 5):
        time.sleep(delay)
        data = read_file()
        print(
            f"got, after another {delay} s:",
            describe_data(data),
            "; st_size",
            (reader_mount / "file").stat().st_size,
        )
        is_stale |= data != VERSIONS[3]
exit_with_verdict(is_stale)
