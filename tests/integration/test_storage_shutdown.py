"""The orderly shutdown of a storage server."""
import subprocess

from conftest import BINARY, COMMAND_TIMEOUT_S


def test_sigterm_stops_a_storage_server_with_status_zero(start_cluster):
    cluster = start_cluster(
        "--servers", 3, "--disk-size", "256MiB", "--flash-per-server", 1, "--flash-size", "256MiB"
    )
    cluster.control("kill", "--server", 0)
    with subprocess.Popen([BINARY, "daemon", "storage", "--index", "0"], env=cluster.environment) as server:
        try:
            cluster.run("status", "--wait", 60)
            server.terminate()
            assert server.wait(COMMAND_TIMEOUT_S) == 0
        finally:
            server.kill()
