"""`--archive` takes a source with the same path on another host or cluster for a rerun (LOSS612).

The second copy overwrites the first one's files. For `put`, each host is a mount and UTS namespace with its
own name and scratch directory. For `get`, there are two clusters. --control leaves out `--archive`.
"""
import subprocess

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict, log_event, report_difference

OPTIONS = ["-r"] if IS_CONTROL else ["-r", "--archive"]
CONTENTS = {"first": b"temperatures of run 1\n", "second": b"other temperatures, of run 2\n"}
HOST_SCRIPT = 'hostname "$1" && mount --bind "$1" scratch && shift && exec "$@"'

with LocalCluster(disk_size="256MiB") as first, LocalCluster(disk_size="256MiB") as second:
    scratch, local_copy = first.directory / "scratch", first.directory / "saved"
    scratch.mkdir()
    for (host, data), cluster in zip(CONTENTS.items(), (first, second)):
        (first.directory / host / "output").mkdir(parents=True)
        (first.directory / host / "output/field.nc").write_bytes(data)
        command = ["unshare", "--mount", "--uts", "sh", "-c", HOST_SCRIPT, "sh", host, first.program]
        exit_status = subprocess.call(
            [*command, "put", *OPTIONS, scratch / "output", "/saved"],
            cwd=first.directory,
            env=first.environment,
            timeout=60,
        )
        log_event(f"put on host {host}: exit status {exit_status}")
        cluster.run("put", "-r", first.directory / host / "output", "/output")
        log_event(f"get from cluster {host}: {cluster.try_run('get', *OPTIONS, '/output', local_copy)}")
    exit_with_verdict(
        report_difference("put: /saved/field.nc", CONTENTS["first"], first.read_file("/saved/field.nc"))
        | report_difference("get: saved/field.nc", CONTENTS["first"], (local_copy / "field.nc").read_bytes())
    )
