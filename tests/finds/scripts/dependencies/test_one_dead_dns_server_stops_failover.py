"""The cluster file has host names, as in docs/install.md, and resolv.conf lists two DNS servers.

The first DNS server stops answering, so getaddrinfo succeeds through the second after glibc's 5 s timeout.
Then the metadata leader is killed. Expected: new clients connect, and a running client continues after the
failover. With --control both DNS servers answer. With --slow the first answers after 1.1 s instead of never.
"""
import socket
import sys
import time

from harness.build import import_fairfs
from harness.dns import HostNameCluster
from harness.namespaces import enter_namespaces
from harness.script import IS_CONTROL, MIB
from harness.users import get_outcome

TIMEOUT_S = 45


def measure_call(name, function):
    start_time = time.monotonic()
    outcome = get_outcome(function)
    print(f"{name}: {outcome} after {time.monotonic() - start_time:.1f} s")
    return outcome == "ok"


def main():
    enter_namespaces("net", "mount")
    with HostNameCluster(uses_host_names=True) as cluster:
        first_dns_server, _ = cluster.start_dns_servers()
        cluster.bootstrap()
        fairfs = import_fairfs()
        client = fairfs.Client(timeout_s=TIMEOUT_S)
        file = client.open("/file", "w+b")
        file.write_at(0, bytes(16 * MIB))
        time.sleep(3)
        if not IS_CONTROL:
            first_dns_server.delay_s = 1.1
            first_dns_server.is_silent = "--slow" not in sys.argv

        def list_root():
            result = cluster.run("ls", "/", check=False)
            return "ok" if result.returncode == 0 else result.stderr.strip()

        def overwrite_file():
            file.write_at(0, bytes(16 * MIB))
            return "ok"

        def create_directory():
            client.make_directory("/directory")
            return "ok"

        print("expected: ok for each step")
        results = [
            measure_call("getaddrinfo", lambda: socket.getaddrinfo("meta0.test", 7000) and "ok"),
            measure_call("fairfs ls /", list_root),
            measure_call("overwrite by a running client", overwrite_file),
        ]
        cluster.kill(cluster.find_leader())
        results.append(measure_call("mkdir by the running client after the leader's crash", create_directory))
        results.append(measure_call("overwrite by the running client", overwrite_file))
        first_dns_server.is_silent, first_dns_server.delay_s = False, 0
        measure_call("overwrite after the first DNS server has returned", overwrite_file)
        return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
