"""`purge --unmodified-for 30d` removes a file with writes that were acknowledged seconds ago.

A library client writes to a file whose modification time is 60 days old and is killed before it closes the
file. The modification time never changes. --control closes the file before the kill.
"""
import subprocess
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL
from harness.waiting import poll_until

import fairfs

WRITER = """
import sys, time, fairfs
file = fairfs.Client().open("/scratch/results", "r+")
file.write_at(0, b"new results" * 1000)
if sys.argv[1] == "close":
    file.close()
print("acknowledged", flush=True)
time.sleep(60)
"""


def main():
    with LocalCluster(disk_size="512MiB") as cluster:
        with fairfs.Client() as client:
            client.make_directory("/scratch")
            with client.open("/scratch/results", "w") as file:
                file.write_at(0, b"old")
            old_time_ns = time.time_ns() - 60 * 86400 * 10**9
            client.set_attributes("/scratch/results", modification_time_ns=old_time_ns)
        writer = subprocess.Popen(
            [sys.executable, "-c", WRITER, "close" if IS_CONTROL else "keep"], stdout=subprocess.PIPE
        )
        writer.stdout.readline()
        write_time = time.monotonic()
        writer.kill()
        writer.wait()
        poll_until(lambda: cluster.get_status()["session_count"] == 0, 40, interval_s=1)
        attributes = fairfs.Client().stat("/scratch/results")
        age_days = (time.time_ns() - attributes.modification_time_ns) / 86400e9
        print(
            f"{time.monotonic() - write_time:.0f} s after the write: size {attributes.size}, "
            f"modification time {age_days:.1f} days old"
        )
        result = cluster.run("purge", "/scratch", "--unmodified-for", "30d")
        names = list(fairfs.Client().list_directory("/scratch"))
        print("expected: the purge keeps /scratch/results")
        print(f"got: {result.stderr.strip()}; /scratch contains {names}")
    return 0 if names else 1


if __name__ == "__main__":
    sys.exit(main())
