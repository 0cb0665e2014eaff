"""`put` of a file onto itself, through a mount, replaces it, so an open descriptor's later writes are lost.

With --control, the destination is another directory.
"""
import os

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    directory = cluster.start_mount("mount") / "run"
    directory.mkdir()
    with open(directory / "log", "ab", buffering=0) as log:
        os.fchown(log.fileno(), 61001, 61001)
        log.write(b"first ")
        status = cluster.run(
            "put", "-r", f"{directory}/.", "/copy" if IS_CONTROL else "/run", check=False
        ).returncode
        log.write(b"second")
    expected, found = (b"first second", 61001), ((directory / "log").read_bytes(), os.stat(log.name).st_uid)
    print(f"exit status {status}; contents and owner: expected {expected}, got {found}")
exit_with_verdict(found != expected or status != (0 if IS_CONTROL else 1))
