"""After a partition that outlasts the session, an acknowledged write is lost although write, sync and close
all succeed.

One client has two writable handles of a file, and cannot reach the metadata servers until its session has
expired. Afterwards the second handle truncates the file and writes a header, and the first one writes the
body. Both close. With --mount, the client is a mount. With --suspend there is no partition: the library
client is suspended during a restart of the metadata servers. With --control, the fault lasts 10 s, so that
the session survives.

Must run as root. The cluster and the firewall rule are in a new network namespace.
"""
import contextlib
import os
import re
import signal
import subprocess
import sys
import time

from cluster_support import IS_CONTROL, PROGRAM, report_result, start_cluster

import fairfs

CLIENT_GROUP_ID = 64242  # Selects the sockets that the partition affects.
# Each keep-alive is retried for 20 s, and follows the previous one, or the open, after 4 s. The partition
# ends in the
# interval between the second and the third.
PARTITION_END_S = 10 if IS_CONTROL else 48.5
HEADER, BODY = b"H" * 4096, b"B" * 500_000
WRITER = f"""
import os, sys
import fairfs

if len(sys.argv) > 1:
    first, second = (open(sys.argv[1] + "/checkpoint", "r+b", buffering=0) for _ in range(2))
    sync_file = lambda file: os.fsync(file.fileno())
else:
    client = fairfs.Client()
    first, second = (client.open("/checkpoint", "r+") for _ in range(2))
    sync_file = fairfs.File.sync
print("opened", flush=True)
input()
second.truncate(0)
second.write(b"H" * {len(HEADER)})
first.seek({len(HEADER)})
first.write(b"B" * {len(BODY)})
for file in (first, second):
    sync_file(file)
    file.close()
print("write, sync and close succeeded")
"""


def enter_network_namespace():
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextlib.contextmanager
def block_metadata_servers(cluster):
    config = (cluster.cluster_directory / "cluster.toml").read_text()
    ports = ", ".join(re.findall(r'\[\[metadata]]\naddress = ".*:(\d+)"', config))
    rule = f"meta skgid {CLIENT_GROUP_ID} tcp dport {{ {ports} }} drop"
    table = (
        f"table inet partition {{\n chain output {{\n type filter hook output priority 0\n {rule}\n }}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)


@contextlib.contextmanager
def mount_cluster(cluster):
    mount_point = cluster.directory / "mount"
    mount_point.mkdir()
    subprocess.run([PROGRAM, "mount", mount_point], group=CLIENT_GROUP_ID, check=True, timeout=60)
    try:
        yield [mount_point]
    finally:
        cluster.run_command("umount", "--force", mount_point, check=False)


def suspend_during_restart(cluster, process):
    """Suspend `process` while its first keep-alive is being retried."""
    time.sleep(3)
    cluster.run_cluster_command("kill", "--metadata", "all")
    time.sleep(2)
    process.send_signal(signal.SIGSTOP)
    try:
        cluster.run_cluster_command("up")
        time.sleep(10 if IS_CONTROL else 35)
    finally:
        process.send_signal(signal.SIGCONT)


enter_network_namespace()
with start_cluster() as cluster:
    fairfs.Client().open("/checkpoint", "w").close()
    with mount_cluster(cluster) if "--mount" in sys.argv else contextlib.nullcontext([]) as arguments:
        command = [sys.executable, "-c", WRITER, *arguments]
        writer = subprocess.Popen(
            command, group=CLIENT_GROUP_ID, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        writer.stdout.readline()
        if "--suspend" in sys.argv:
            suspend_during_restart(cluster, writer)
        else:
            with block_metadata_servers(cluster):
                time.sleep(PARTITION_END_S)
        print(writer.communicate("\n", timeout=60)[0], end="")
        assert writer.returncode == 0
        time.sleep(6)
    actual = cluster.run_command("get", "/checkpoint", "-", text=False).stdout
expected = HEADER + BODY
sys.exit(
    report_result("(size, is equal) of the file", (len(expected), True), (len(actual), actual == expected))
)
