"""The servers' munged is restarted with SIGTERM, again and again, while MUNGE users connect.

The daemons run as in "Starting daemons" of docs/configuration.md, with the default disposition of SIGPIPE.
strace delays each writev of metadata server 0 by 20 ms, as a busy host would; --no-delay leaves that out.
Expected: every daemon keeps running. With --control munged is not restarted.
"""
import os
import signal
import sys
import time

from harness.build import import_fairfs
from harness.dns import HostNameCluster
from harness.namespaces import enter_namespaces
from harness.script import IS_CONTROL
from harness.users import UserProcess, get_outcome

UID = 61001
PROCESS_COUNT = 16
TIMEOUT_S = 120 if "--no-delay" in sys.argv else 30


def main():
    enter_namespaces("net", "mount")
    with HostNameCluster(server_count=3) as cluster:
        cluster.start_munged()
        cluster.start_munged("munge-server")
        server_config_path = cluster.directory / "cluster-server.toml"  # Differs only in munge_socket.
        cluster.write_config(server_config_path, munge_name="munge-server")
        cluster.bootstrap(env=os.environ | {"FAIRFS_CONFIG": str(server_config_path)})
        fairfs = import_fairfs()
        if "--no-delay" not in sys.argv:
            cluster.start_process(
                "strace",
                [
                    "strace",
                    "-f",
                    "-o",
                    "/dev/null",
                    "-e",
                    "trace=writev",
                    "-e",
                    "inject=writev:delay_enter=20000",
                    "-p",
                    cluster.processes["metadata-0"].pid,
                ],
            )
        stop_path = cluster.directory / "stop"

        def connect_repeatedly():
            while not stop_path.exists():
                with fairfs.Client(timeout_s=10) as client:
                    get_outcome(client.stat, "/")

        def list_dead_daemons():
            return {
                name: signal.strsignal(-process.returncode) if process.returncode < 0 else process.returncode
                for name, process in cluster.processes.items()
                if name != "strace" and process.poll() is not None
            }

        waiters = [UserProcess(UID, connect_repeatedly, timeout_s=180) for _ in range(PROCESS_COUNT)]
        deadline = time.monotonic() + TIMEOUT_S
        restart_count = 0
        while time.monotonic() < deadline and not list_dead_daemons():
            time.sleep(0.1)
            if IS_CONTROL:
                continue
            cluster.processes["munge-server"].terminate()
            cluster.processes["munge-server"].wait()
            cluster.start_munged("munge-server")
            restart_count += 1
        stop_path.touch()
        for user_process in waiters:
            user_process.wait_for_outcome()
        print(
            f"dead daemons after {restart_count} restarts of munged: expected none, got {list_dead_daemons()}"
        )
        return 1 if list_dead_daemons() else 0


if __name__ == "__main__":
    sys.exit(main())
