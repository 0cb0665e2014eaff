"""`put -r` and `get -r` of a directory into itself, through a mount, copy their own output without end.

With --control, the destination is outside the source.
"""
import subprocess

from harness.build import PROGRAM
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    mount = cluster.start_mount("mount")
    copy_counts, exit_statuses = [], set()
    for command in ("put", "get"):
        source = f"/{command}/run"
        destination = f"/{command}/backup" if IS_CONTROL else f"{source}/backup"
        for path in (source, destination):
            (mount / path[1:]).mkdir(parents=True)
        paths = [f"{mount}{source}", destination] if command == "put" else [source, f"{mount}{destination}"]
        result = subprocess.run(["timeout", "10", PROGRAM, command, "-r", *paths], env=cluster.environment,
                                capture_output=True)
        exit_statuses.add(result.returncode)
        copy_counts.append(cluster.run("find", f"/{command}").stdout.count("/run\n") - 1)
        print(f"{command} -r: expected at most 1 copy, got {copy_counts[-1]}; status {result.returncode}")
exit_with_verdict(max(copy_counts) > 1 or exit_statuses != {0 if IS_CONTROL else 1})
