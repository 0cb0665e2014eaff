"""A process has used all of its file descriptors, and its client needs a connection to a storage server.

The cluster file has host names, which are in /etc/hosts. Expected: the client closes an idle connection and
reads the file, or fails with EMFILE. With --control the cluster file has numeric addresses.
"""
import contextlib
import os
import resource
import sys
import time

from harness.build import import_fairfs
from harness.dns import HostNameCluster
from harness.namespaces import enter_namespaces
from harness.script import IS_CONTROL, MIB
from harness.users import call_as, get_outcome

TIMEOUT_S = 20


def main():
    enter_namespaces("net", "mount")
    with HostNameCluster(uses_host_names=not IS_CONTROL) as cluster:
        hosts = "".join(f"{addresses[0]} {name}\n" for name, addresses in cluster.records.items())
        cluster.replace_system_file("/etc/hosts", "127.0.0.1 localhost\n" + hosts)
        cluster.bootstrap()
        fairfs = import_fairfs()
        data = os.urandom(16 * MIB)
        with fairfs.Client() as client, client.open("/file", "wb") as file:
            file.write(data)

        def read_without_descriptors():
            resource.setrlimit(resource.RLIMIT_NOFILE, (256, 256))
            file = fairfs.Client(timeout_s=TIMEOUT_S).open("/file", "rb")
            for offset in range(0, len(data), MIB // 4):
                file.read_at(offset, 100)  # Opens connections for small reads, which then become idle.
            descriptors = []
            with contextlib.suppress(OSError):
                while True:
                    descriptors.append(os.dup(0))
            start_time = time.monotonic()
            outcome = get_outcome(lambda: "ok" if file.read_at(0, len(data)) == data else "wrong data")
            for descriptor in descriptors:
                os.close(descriptor)
            return outcome, time.monotonic() - start_time

        outcome, duration_s = call_as(0, read_without_descriptors, timeout_s=180)
        print(
            f"expected: ok or EMFILE at once\ngot: {outcome} after {duration_s:.1f} s (timeout_s={TIMEOUT_S})"
        )
        return 0 if outcome == "ok" or outcome.startswith("EMFILE") else 1


if __name__ == "__main__":
    sys.exit(main())
