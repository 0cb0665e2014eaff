"""A rename gives ESTALE if another node has moved a directory on its path to the name of a removed file.

Nothing runs concurrently. With --control, the renaming node has not looked up the removed file.
"""
import os
import subprocess
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict


def run_rename(tool, source, destination):
    if tool == "mv":
        result = subprocess.run(["mv", source, destination], capture_output=True, text=True, timeout=60)
        return result.stderr.rpartition(": ")[2].strip() or "ok"
    try:
        os.rename(source, destination)
    except OSError as error:
        return error.strerror
    return "ok"


failure_count = 0
with LocalCluster() as cluster:
    mounts = [cluster.start_mount(name) for name in "ab"]
    for old_type in ("file", "symlink", "directory"):
        for tool_name in ("rename", "mv"):
            root_a, root_b = (mount / f"{old_type}-{tool_name}" for mount in mounts)
            (root_b / "scratch/run").mkdir(parents=True)
            (root_b / "log").touch()
            if old_type == "symlink":
                (root_a / "results").symlink_to("scratch/run")
            elif old_type == "file":
                (root_a / "results").touch()
            else:
                (root_a / "results").mkdir()
            if not IS_CONTROL:
                (root_b / "results").stat()
            subprocess.run("rm -r results; mv scratch/run results", shell=True, cwd=root_a, timeout=60)
            outcomes = []
            while len(outcomes) < 3 and "ok" not in outcomes:
                time.sleep(5 if len(outcomes) == 2 else 1)
                outcomes.append(run_rename(tool_name, root_b / "log", root_b / "results/log"))
            print(f"old_type={old_type}, {tool_name}: expected ['ok'], got {outcomes}")
            failure_count += outcomes != ["ok"]
exit_with_verdict(failure_count != 0)
