"""An io_uring read past the end of a file returns repeated bytes, and another read a false EINTR.

wrap: one batch reads a file of 2.5 MiB in blocks of 1 MiB, and then its first block again.
batch: one batch reads 200 and 100 bytes at offset 0 of a file of 100 bytes.
eventfd-linked: a read is linked to a timeout, and its thread waits in read(2) on the ring's eventfd.
--control uses blocks of 128 KiB, reads 99 bytes, and waits in io_uring_enter.
"""
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

CASES = [("wrap", "-small", 5 * MIB // 2 + 100), ("batch", "-other", 100), ("eventfd-linked", "-enter", 100)]

with LocalCluster() as cluster:
    program, source = cluster.directory / "ring_short_read", Path(__file__).with_name("ring_short_read.c")
    subprocess.run(["gcc", "-O1", "-o", program, source, "-luring"], check=True)
    path = cluster.start_mount("a") / "data"
    exit_codes = []
    for mode, control_suffix, size in CASES:
        path.write_bytes(b"x" * size)
        arguments = [program, path, mode + (control_suffix if IS_CONTROL else "")]
        exit_codes.append(subprocess.run(arguments, timeout=60).returncode)
exit_with_verdict(any(exit_codes))
