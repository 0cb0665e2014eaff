"""`put -r` and `get -r` under `ulimit -d` can exhaust their reserve, and leave temporary files (HANG84).

This depends on a race. --control sets the limits with `ulimit -v`, from which the thread count is derived.
"""
import os
import shutil
import subprocess

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison, log_event, make_data

with LocalCluster(server_count=3, disk_size="2GiB") as cluster, cluster.connect_client() as client:
    (source := cluster.directory / "source").mkdir()
    data = make_data(0, 3 * MIB)
    for index in range(150):
        (source / str(index)).write_bytes(data)
    cluster.run("put", "-r", source, "/source")
    part_count = 0
    for index, limit_mib in enumerate(range(400, 1800, 200 if IS_CONTROL else 25)):
        (output_directory := cluster.directory / "output").mkdir()
        client.make_directory(destination := f"/copy{index}")
        script = f'ulimit -c 0; ulimit -{"v" if IS_CONTROL else "d"} {limit_mib * 1024}; exec "$@"'
        for arguments in (["get", "/source/.", output_directory], ["put", f"{source}/.", destination]):
            command = ["bash", "-c", script, "-", cluster.program, *arguments, "-r"]
            result = subprocess.run(command, capture_output=True, text=True, timeout=60)
            is_get = arguments[0] == "get"
            names = os.listdir(output_directory) if is_get else client.list_directory(destination)
            part_count += (count := sum(name.endswith(".part") for name in names))
            log_event(f"{arguments[0]}, {limit_mib} MiB: status {result.returncode}, {count} .part files")
        shutil.rmtree(output_directory)
        client.remove_tree(destination)
        if part_count:
            break
    exit_with_comparison("0 .part files", f"{part_count} .part files", part_count)
