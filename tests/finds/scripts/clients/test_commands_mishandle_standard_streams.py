"""ls and stat ignore a failed write, put rereads or cannot open standard input, and get replaces standard
output.

With --control, the streams are a writable file, pipes, and "-".
"""
import socket
import subprocess
import sys

from harness.build import PROGRAM
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference


def run_shell(cluster, script):
    command = ["bash", "-c", script, "bash", PROGRAM]
    return subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True, timeout=60).stdout


with LocalCluster(disk_size="512MiB") as cluster:
    (cluster.directory / "table.csv").write_text("header\nrow\n")
    cluster.run("put", cluster.directory / "table.csv", "/table.csv")
    failures = []
    for command in ("ls", "stat"):
        output_path, expected_status = ("listing", "0") if IS_CONTROL else ("/dev/full", "1")
        status = run_shell(cluster, f'"$1" {command} / > {output_path}; printf $?')
        failures.append(
            report_difference(f"exit status of {command} > {output_path}", expected_status, status)
        )

    script = '{ read header; "$1" put /dev/stdin /rows; }'
    run_shell(cluster, f"cat table.csv | {script}" if IS_CONTROL else f"{script} < table.csv")
    rows = cluster.run("get", "/rows", "-").stdout
    failures.append(
        report_difference("put /dev/stdin after the shell has read the header", repr("row\n"), repr(rows))
    )

    sender, receiver = socket.socketpair()
    sender.close()
    options = {"input": ""} if IS_CONTROL else {"stdin": receiver}
    result = cluster.run("put", "/dev/stdin", "/empty", check=False, **options)
    failures.append(
        report_difference("put /dev/stdin from a socket", (0, ""), (result.returncode, result.stderr))
    )

    destination = "-" if IS_CONTROL else "/dev/stdout"
    output = run_shell(
        cluster, f'{{ "$1" get /table.csv {destination}; echo result; }} >> job.out; cat job.out'
    )
    failures.append(
        report_difference(
            f"job.out after get {destination} and echo", repr("header\nrow\nresult\n"), repr(output)
        )
    )
sys.exit(any(failures))
