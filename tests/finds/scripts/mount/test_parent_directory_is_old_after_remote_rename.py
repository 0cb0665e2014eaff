"""".." must name a directory's current parent.

A process on mount A works in running/job. Mount B moves that directory to done/job. Five seconds later the
process reads ../state by a relative path. There is no fault. With --control the rename is made on mount A.
"""
import os
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    first_mount, second_mount = cluster.start_mount("a"), cluster.start_mount("b")
    for name in ("running", "done"):
        (second_mount / name).mkdir()
        (second_mount / name / "state").write_text(name)
    (second_mount / "running/job").mkdir()
    os.chdir(first_mount / "running/job")
    renamer_mount = first_mount if IS_CONTROL else second_mount
    os.rename(renamer_mount / "running/job", renamer_mount / "done/job")
    time.sleep(5)
    with open("../state") as file:
        state = file.read()
    os.chdir("/")
    print(f"../state: expected 'done', got {state!r}")
exit_with_verdict(state != "done")
