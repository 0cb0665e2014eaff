"""While a process keeps the descriptor of a lost lock, other processes' writes of the file make remount fail.

The writers have no lock. With --control, the holder exits before they start.
"""
import multiprocessing
import os
import subprocess
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

HOLDER_PROGRAM = """
import fcntl, os, sys
fcntl.flock(os.open(sys.argv[1], os.O_RDONLY), fcntl.LOCK_SH)
print(flush=True)
sys.stdin.read()
"""
WRITER_COUNT = 4
LISTER_COUNT = 12


def run_writer(path, index, is_stopped, max_duration, write_count):
    descriptor = os.open(path, os.O_WRONLY)
    while not is_stopped.value:
        start_time = time.monotonic()
        os.pwrite(descriptor, b"y" * 4096, index << 16)
        max_duration.value = max(max_duration.value, time.monotonic() - start_time)
        write_count.value += 1


def run_lister(path, is_stopped):
    while not is_stopped.value:
        os.listdir(path)


with LocalCluster() as cluster:
    mount = cluster.start_mount("a")
    path = mount / "data"
    path.write_bytes(b"x" * MIB)
    holder = subprocess.Popen(
        [sys.executable, "-c", HOLDER_PROGRAM, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    holder.stdout.readline()
    with cluster.pause(mount.name):
        time.sleep(24)
    time.sleep(3)
    if IS_CONTROL:
        holder.communicate(timeout=30)
    is_stopped, max_duration, write_count = [multiprocessing.RawValue(code, 0) for code in "idi"]
    jobs = [(run_lister, (mount, is_stopped))] * LISTER_COUNT
    for index in range(WRITER_COUNT):
        jobs.append((run_writer, (path, index, is_stopped, max_duration, write_count)))
    processes = [multiprocessing.Process(target=target, args=values, daemon=True) for target, values in jobs]
    for process in processes:
        process.start()
    time.sleep(6)
    print(f"before remount: {write_count.value} writes of up to {max_duration.value:.2f} s")
    failure_count = 0
    for _ in range(12):
        start_time = time.monotonic()
        result = cluster.run("remount", mount, check=False)
        failure_count += result.returncode != 0
        print(f"remount: expected exit code 0, got {result.returncode}", result.stderr.strip(),
              f"after {time.monotonic() - start_time:.1f} s")
        if failure_count != 0:
            break
        time.sleep(0.5)
    is_stopped.value = 1
    for process in processes:
        process.join(10)
    holder.kill()
    holder.wait(30)
exit_with_verdict(failure_count != 0)
