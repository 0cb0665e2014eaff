"""Batches of io_uring reads near the end of a file, in each mode of submission, return the file's bytes.

The last readers run beside `fairfs remount`.
"""
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import MIB, exit_with_verdict

MODES = ["plain", "small", "direct", "async", "small-async", "link", "small-link", "sqpoll", "small-defer"]
MODES += ["small-nonblock", "small-nonblock-async", "small-sqpoll-async"]

with LocalCluster() as cluster:
    program, source = cluster.directory / "ring_random_reads", Path(__file__).with_name("ring_random_reads.c")
    subprocess.run(["gcc", "-O1", "-pthread", "-o", program, source, "-luring"], check=True)
    path = cluster.start_mount("a") / "data"
    path.write_bytes((bytes(range(251)) * 11000)[: 5 * MIB // 2])
    exit_codes = [subprocess.run([program, path, mode, "2"], timeout=120).returncode for mode in MODES]
    readers = [subprocess.Popen([program, path, mode, "5"]) for mode in ("small", "small-async")]
    while any(reader.poll() is None for reader in readers):
        cluster.run("remount", path.parent)
    exit_codes += [reader.returncode for reader in readers]
print(f"exit_codes={exit_codes}")
exit_with_verdict(any(exit_codes))
