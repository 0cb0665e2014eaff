"""Over quota, an overwrite of existing bytes gives EDQUOT if the file's writer has not reported its size.

The first writer is killed. In the control it closes the file.
"""
import os
import signal
import sys

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict
from harness.users import ALICE_UID, call_as, make_home


def write_file():
    import fairfs

    file = fairfs.Client().open("/home/data", "w")
    file.write(b"x" * 100_000)
    if IS_CONTROL:
        return file.close()
    os.kill(os.getpid(), signal.SIGKILL)


def overwrite_file():
    return os.pwrite(os.open(home / "data", os.O_WRONLY), b"header", 0)


with SharedCluster() as cluster:
    home = make_home(cluster.mount(), "home", ALICE_UID)
    call_as(ALICE_UID, write_file)
    (home / "other").write_bytes(bytes(1 << 20))
    os.chown(home / "other", ALICE_UID, ALICE_UID)
    cluster.run("quota", "set", ALICE_UID, "--bytes", "512KiB")
    size = (home / "data").stat().st_size
    outcome = call_as(ALICE_UID, overwrite_file)
    print(f"pwrite of 6 bytes at offset 0 of {size} bytes: expected: 6; got: {outcome}")
sys.exit(report_verdict(outcome != 6))
