"""libfairfs.so, through a C program, on a real local cluster."""
import os
import signal
import subprocess

import pytest
from conftest import BINARY, COMMAND_TIMEOUT_S, Cluster

CHECK_PROGRAM = BINARY.parent / "c_interface_check"
LIBRARY = BINARY.parents[1] / "lib/libfairfs.so"


@pytest.mark.parametrize("scenario", ["names", "data", "locks", "fork", "descriptors"])
def test_c_interface(cluster: Cluster, scenario: str) -> None:
    subprocess.run([CHECK_PROGRAM, scenario], env=cluster.environment, check=True, timeout=COMMAND_TIMEOUT_S)


def run_with_paused_storage(cluster: Cluster, scenario: str) -> None:
    server_pids = [cluster.get_pid(f"storage-{index}") for index in range(4)]
    with subprocess.Popen(
        [CHECK_PROGRAM, scenario],
        env=cluster.environment,
        text=True,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as process:
        assert process.stdin and process.stdout
        assert process.stdout.readline() == "written\n"
        try:
            for pid in server_pids:
                os.kill(pid, signal.SIGSTOP)
            print(file=process.stdin, flush=True)
            assert process.stdout.readline() == "timed out\n"
        finally:
            for pid in server_pids:
                os.kill(pid, signal.SIGCONT)
        process.communicate("\n", timeout=COMMAND_TIMEOUT_S)
    assert process.returncode == 0


def test_buffer_is_released_after_a_timeout(cluster: Cluster) -> None:
    run_with_paused_storage(cluster, "timeout")


def test_completion_runs_after_disconnect(cluster: Cluster) -> None:
    run_with_paused_storage(cluster, "disconnect")


def test_library_exports_only_its_interface() -> None:
    symbols = subprocess.check_output(["nm", "-DC", "--defined-only", "-j", LIBRARY], text=True).splitlines()
    other_names = {name.split("(")[0].split("@")[0] for name in symbols if not name.startswith("fairfs_")}
    other_names.discard("FAIRFS_0")  # Only some linkers emit a symbol for the version.
    assert other_names == {"fairfs::Client::Connect", "fairfs::ConvertToErrno"}
    dynamic_section = subprocess.check_output(["readelf", "-d", LIBRARY], text=True)
    assert "rocksdb" not in dynamic_section and "grpc" not in dynamic_section
