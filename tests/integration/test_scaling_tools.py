"""Runs tools/scaling/ with one loopback address for each host."""
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

from conftest import BINARY, COMMAND_TIMEOUT_S, REPOSITORY, run_fairfs, wait_until

TOOL_DIRECTORY = REPOSITORY / "tools/scaling"
SERVER_COUNT = 8
START_DELAY_S = 15


def run_command(command: list[str]) -> str:
    return subprocess.check_output(command, text=True, timeout=COMMAND_TIMEOUT_S)


def test_every_role_runs_and_the_report_reads_the_result(tmp_path: Path) -> None:
    network = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
    hosts = [f"{network}.{index + 1}" for index in range(SERVER_COUNT)]
    key_path = tmp_path / "cluster.key"
    run_fairfs("key", "generate", key_path)
    options = [
        "--metadata-hosts",
        hosts[0],
        "--storage-hosts",
        *hosts,
        "--worker-count",
        1,
        "--duration-s",
        1,
    ]
    options += ["--key-file", key_path, "--output", tmp_path, "--fairfs", BINARY, "--disk-size", "384MiB"]

    def build_command(role: str, index: int = 0) -> list[str]:
        command = [sys.executable, TOOL_DIRECTORY / "run_host.py", role, index, *options]
        return [*map(str, command), f"--directory={tmp_path}/host-{role}-{index}"]

    roles = [("metadata", 0), *(("storage", index) for index in range(SERVER_COUNT))]
    daemons = [subprocess.Popen(build_command(*role), start_new_session=True) for role in roles]
    try:
        status_arguments = ["--config", tmp_path / "host-metadata-0/cluster.toml", "status"]
        wait_until(
            lambda: f"{SERVER_COUNT} of {SERVER_COUNT} up"
            in run_fairfs(*status_arguments, check=False).stdout
        )
        run_command(build_command("prepare"))
        run_command([*build_command("worker"), f"--start-time={time.time() + START_DELAY_S}"])
    finally:
        for daemon in daemons:
            os.killpg(daemon.pid, signal.SIGKILL)
            daemon.wait()
        for disk_path in tmp_path.glob("*/disk-0"):
            disk_path.unlink()
    assert "0 mismatches, 0 errors" in run_command(build_command("merge"))
    image_path = tmp_path / "curves.png"
    report = [sys.executable, str(TOOL_DIRECTORY / "report.py")]
    assert "\n| 8 | " in run_command([*report, "curves", f"8={tmp_path}/merged", f"--image={image_path}"])
    assert image_path.read_bytes().startswith(b"\x89PNG")
    assert "\n| 0-1 | " in run_command([*report, "windows", f"{tmp_path}/merged", "0", "1"])
