"""A valid rename fails after another node has moved an ancestor of the caller's working directory.

A shell on node a is in old/run/output. Node b moves old/run to run, which leaves `old` empty and unrelated.
--control lists the new path on node a before the renames.
"""
import os
import subprocess
import time

from mount_cluster import IS_CONTROL, Cluster, exit_with_verdict

is_bug_shown = False
with Cluster() as cluster:
    mount_a, mount_b = cluster.start_mount("a"), cluster.start_mount("b")
    for name, command in [("first", 'mv "$0/old" .'), ("second", 'mv -T results "$0/old"')]:
        (mount_a / name / "old/run/output/results").mkdir(parents=True)
        os.chdir(mount_a / name / "old/run/output")
        os.listdir(".")
        os.rename(mount_b / name / "old/run", mount_b / name / "run")
        if IS_CONTROL:
            os.listdir(mount_a / name / "run")
        for attempt in range(3):
            time.sleep(3)
            result = subprocess.run(
                ["sh", "-c", command, mount_a / name], capture_output=True, text=True, timeout=60
            )
            print(f"{command}: expected status 0, got {result.returncode} {result.stderr.strip()}")
            if result.returncode == 0:
                break
            is_bug_shown = True
        os.chdir("/")
exit_with_verdict(is_bug_shown)
