"""io_uring reads into heap memory give EAGAIN while a thread syncs an unrelated mapping. --control has no
msync.
"""
import subprocess
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

MODES = ["concurrent,small,async,rounds", "concurrent,select,async,rounds"]
with LocalCluster() as cluster:
    mount = cluster.start_mount("a")
    program = cluster.directory / "ring_read"
    subprocess.run(["cc", "-o", program, Path(__file__).with_name("ring_read.c"), "-luring"], check=True)
    statuses = []
    for mode in MODES:
        (mount / mode).mkdir()
        for name in ("input", "mapped"):
            (mount / mode / name).write_bytes(b"n" * 4 * MIB)
        statuses.append(
            subprocess.run([program, mount / mode, mode + ",control" * IS_CONTROL], timeout=60).returncode
        )
exit_with_verdict(1 in statuses)
