"""The etcd members are restarted from shells with https_proxy set, as on many sites' hosts.

The proxy is a closed port of this network namespace. Expected: they form a quorum, because no other
connection of fairfs uses the variable. With --control the variable is not set.
"""
import os
import subprocess
import sys

from harness.dns import HostNameCluster
from harness.namespaces import enter_namespaces
from harness.script import IS_CONTROL


def main():
    enter_namespaces("net", "mount")
    with HostNameCluster(server_count=3) as cluster:
        cluster.etcd_hosts = cluster.metadata_hosts = [
            f"192.0.2.{index + 1}" for index in range(3)
        ]  # Go uses no proxy for 127.0.0.0/8.
        for address in cluster.metadata_hosts:
            subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
        environment = {
            name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
        }
        cluster.bootstrap(env=environment)
        if not IS_CONTROL:
            environment["https_proxy"] = "http://127.0.0.1:3128"
        for index in range(3):
            cluster.kill(f"etcd-{index}")
        for index in range(3):
            cluster.start_daemon(f"etcd-{index}", env=environment)
        result = cluster.run("status", "--wait", 30, check=False)
        print(
            "expected: healthy within 30 s\ngot:",
            "\n".join(line[:250] for line in result.stdout.splitlines()[:2]),
        )
        return 1 if result.returncode else 0


if __name__ == "__main__":
    sys.exit(main())
