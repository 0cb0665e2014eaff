#!/usr/bin/python3
"""`put -r` and `get -r` each copy 6 files of 64 MiB in a job that is limited to 1 MiB/s, on healthy servers.

That needs 384 s. In the control, the limit is 4 MiB/s. The script takes 5 to 7 minutes.
"""
import filecmp
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict, make_data, report_difference

FILE_COUNT, FILE_SIZE = 6, 64 * MIB

with LocalCluster(disk_size="1GiB") as cluster:
    source, copy = cluster.directory / "source", cluster.directory / "copy"
    source.mkdir()
    for index in range(FILE_COUNT):
        (source / f"file-{index}").write_bytes(make_data(index, FILE_SIZE))
    cluster.run("put", "-r", source, "/input")
    arguments_by_command = {"put": [source, "/output"], "get": ["/input", copy]}
    start_time = time.monotonic()
    for command, arguments in arguments_by_command.items():
        cluster.run("job", "set", command, "--limit", "4MiB/s" if IS_CONTROL else "1MiB/s")
        cluster.start_command(command, "--job", command, command, "-r", *arguments)
    is_bug_shown = False
    for command in arguments_by_command:
        status = cluster.processes[command].wait(600)
        print(f"{command} after {time.monotonic() - start_time:.0f} s: {cluster.read_log(command).strip()}")
        is_bug_shown |= report_difference(f"exit status of {command}", 0, status)
    print("put has stored:", cluster.run("ls", "/output").stdout.split())
    print("get has stored:", [path.name for path in copy.iterdir() if filecmp.cmp(path, source / path.name)])
    print("health:", cluster.get_status()["health"])
    exit_with_verdict(is_bug_shown)
