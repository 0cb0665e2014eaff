"""A handle of a file that was deleted while its session was expired reads zeros instead of failing with
ESTALE.

A reader opens 48 files and is suspended until its session expires, as by `scontrol suspend`. Meanwhile each
file is replaced by a rename. Then two of four storage servers are drained. --control drains none.

With the argument `restart`, one of three storage servers is down during the renames, and all are then
restarted in turn instead of a drain. There, --control keeps that server up during the renames.
"""
import collections
import signal
import subprocess
import sys
import time

from local_cluster import IS_CONTROL, LocalCluster, wait_until

import fairfs

FILE_COUNT = 48
SIZE = 100_000
IS_DRAINING = "restart" not in sys.argv
READER = f"""
import errno, sys, fairfs
client = fairfs.Client(timeout_s=30)
files = [client.open(f"/input{{index}}") for index in range({FILE_COUNT})]
print("opened", flush=True)
sys.stdin.readline()
for file in files:
    try:
        data = file.read_at(0, {SIZE})
        print("data" if data == b"a" * {SIZE} else f"{{data.count(0)}} zeros in {{len(data)}} bytes")
    except OSError as error:
        print(errno.errorcode[error.errno])
"""


def write_file(client, path, data):
    with client.open(path, "w") as file:
        file.write_at(0, data)


def main():
    with LocalCluster(server_count=4 if IS_DRAINING else 3) as cluster:
        client = fairfs.Client(timeout_s=60)
        for index in range(FILE_COUNT):
            write_file(client, f"/input{index}", b"a" * SIZE)
            write_file(client, f"/next{index}", b"b" * SIZE)
        client.close()
        reader = subprocess.Popen(
            [sys.executable, "-c", READER], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        try:
            reader.stdout.readline()
            reader.send_signal(signal.SIGSTOP)
            wait_until(lambda: cluster.get_status()["session_count"] == 0, 40, interval_s=1)
            if not IS_CONTROL and not IS_DRAINING:
                cluster.run_cluster_command("kill", "--server", 0)
                time.sleep(3)
            for index in range(FILE_COUNT):
                client.rename(f"/next{index}", f"/input{index}")
            wait_until(lambda: cluster.get_status()["pending_deletion_count"] == 0, 30)
            reader.send_signal(signal.SIGCONT)
            for server in range(2 if IS_DRAINING and not IS_CONTROL else 0):
                cluster.run_command("disk", "drain", "--server", server)
            for server in range(0 if IS_DRAINING else 3):
                cluster.run_cluster_command("kill", "--server", server)
                time.sleep(2)
                cluster.run_cluster_command("restart", "--server", server)
                wait_until(lambda: cluster.get_status().get("health") == "healthy", 60, interval_s=0.5)
            lines = reader.communicate("\n", timeout=60)[0].splitlines()
            results = collections.Counter(line for line in lines if "[warning]" not in line)
        finally:
            reader.kill()
    print("expected: each read returns the file's data or fails with ESTALE")
    print("got:", dict(results))
    return 1 if any("zeros" in result for result in results) else 0


if __name__ == "__main__":
    sys.exit(main())
