"""The etcd members are restarted from shells with https_proxy set, as on many sites' hosts.

The proxy is a closed port of this network namespace. Expected: they form a quorum, because no other
connection of fairfs uses the variable. With --control the variable is not set.
"""
import os
import subprocess
import sys

from host_support import IS_CONTROL, create_cluster, enter_namespaces


def main():
    enter_namespaces()
    with create_cluster(server_count=3) as cluster:
        cluster.metadata_hosts = [
            f"192.0.2.{index + 1}" for index in range(3)
        ]  # Go uses no proxy for 127.0.0.0/8.
        for address in cluster.metadata_hosts:
            subprocess.run(["ip", "address", "add", address, "dev", "lo"], check=True)
        environment = {
            name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")
        }
        cluster.bootstrap(lambda kind, index: {"env": environment})
        if not IS_CONTROL:
            environment["https_proxy"] = "http://127.0.0.1:3128"
        for index in range(3):
            cluster.kill_process(f"etcd-{index}")
        for index in range(3):
            cluster.start("etcd", index, env=environment)
        result = cluster.run("status", "--wait", 30, check=False)
        print(
            "expected: healthy within 30 s\ngot:",
            "\n".join(line[:250] for line in result.stdout.splitlines()[:2]),
        )
        return 1 if result.returncode else 0


if __name__ == "__main__":
    sys.exit(main())
