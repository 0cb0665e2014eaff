"""Each host name has an IPv6 and an IPv4 address. The servers listen on IPv4; IPv6 packets are dropped.

Expected: a client falls back to the second address. With --control the IPv6 address refuses connections.
"""
import subprocess
import sys

from harness.dns import HostNameCluster
from harness.namespaces import enter_namespaces
from harness.script import IS_CONTROL


def main():
    enter_namespaces("net", "mount")
    with HostNameCluster(uses_host_names=True, server_count=3) as cluster:
        hosts = "127.0.0.1 localhost\n" + "".join(
            f"{ips[0]} {name}\n" for name, ips in cluster.records.items()
        )
        cluster.replace_system_file("/etc/hosts", hosts)
        cluster.bootstrap()
        subprocess.run(["ip", "address", "add", "2001:db8::1/128", "dev", "lo", "nodad"], check=True)
        if not IS_CONTROL:
            subprocess.run(
                [
                    "nft",
                    (
                        "add table ip6 test; add chain ip6 test input { type filter hook input priority 0; "
                        "policy drop; }"
                    ),
                ],
                check=True,
            )
        with open("/etc/hosts", "a") as file:
            file.write(f"2001:db8::1 {' '.join(cluster.records)}\n")
        result = cluster.run("ls", "/", check=False)
        print(f"`fairfs ls /`: expected exit status 0, got {result.returncode} {result.stderr.strip()}")
        return 1 if result.returncode else 0


if __name__ == "__main__":
    sys.exit(main())
