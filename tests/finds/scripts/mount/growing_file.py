"""Runs growing_file.c on two mounts of a temporary cluster."""
import re
import subprocess
import time
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

ROUND_SECONDS = 5


def run_until_failure(roles, control_roles, condition, timeout_s):
    """Each role is (name, mount index, process count). `condition` is "error" or "stall"."""
    with LocalCluster() as cluster:
        mounts = [cluster.start_mount(name) for name in "ab"]
        program = cluster.directory / "growing_file"
        source = Path(__file__).resolve().with_suffix(".c")
        subprocess.run(["gcc", "-O1", "-pthread", source, "-o", program], check=True)
        deadline = time.monotonic() + timeout_s
        round_count = failure_count = 0
        while failure_count == 0 and time.monotonic() < deadline:
            round_count += 1
            arguments = [
                f"{name}:{mounts[mount_index]}/file{round_count}"
                for name, mount_index, process_count in (control_roles if IS_CONTROL else roles)
                for _ in range(process_count)
            ]
            command = [program, str(ROUND_SECONDS), condition, *arguments]
            output = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=90, check=True).stdout
            print(output, end="", flush=True)
            failure_count = int(re.search(rf"{condition}_count=(\d+)", output)[1])
    print(f"{condition}_count: expected 0, got {failure_count} in round {round_count}")
    exit_with_verdict(failure_count != 0)
