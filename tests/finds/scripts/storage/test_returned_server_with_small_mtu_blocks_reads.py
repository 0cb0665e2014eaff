"""A server that returns behind a path that drops large packets must not block reads on the other servers.

Files are overwritten while server 1 is down for 4 s. It returns, and packets over 1,500 bytes between it and
its peers are dropped. Nothing is written afterwards. The control drops no packet.
Runs in its own network namespace.
"""
import os
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness.files import check_file
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, log_event, make_data

FILE_COUNT, READ_TIMEOUT_S, GROUP_ID = 12, 60, 54321

if "--in-namespace" not in sys.argv:
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def write_files(client, contents, mode):
    for path, data in contents.items():
        with client.open(path, mode) as file:
            file.write_at(0, data)


with LocalCluster(server_count=3, disk_size="256MiB", has_child_daemons=True) as cluster, ThreadPoolExecutor(
    FILE_COUNT
) as pool:
    cluster.start_all()
    client = cluster.connect_client(timeout_s=READ_TIMEOUT_S)
    write_files(client, {f"/file{index}": make_data(0, 64 * KIB) for index in range(FILE_COUNT)}, "w")
    time.sleep(1)
    cluster.kill("storage-1")
    contents = {f"/file{index}": make_data(index + 1, 64 * KIB) for index in range(FILE_COUNT)}
    write_files(client, contents, "r+")
    time.sleep(3)
    if not IS_CONTROL:
        ports = [server["port"] for server in tomllib.loads(cluster.config_path.read_text())["storage"]]
        # Server 1's outgoing connections are recognized by its group id.
        rules = f"""table ip mtu {{
            chain output {{
                type filter hook output priority 0
                meta skgid {GROUP_ID} tcp dport {{ {ports[0]}, {ports[2]} }} ct mark set 1
            }}
            chain input {{
                type filter hook input priority 0
                tcp dport {ports[1]} meta length > 1500 drop
                ct mark 1 meta length > 1500 drop
            }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    os.setregid(GROUP_ID, GROUP_ID)
    cluster.start_daemons("storage-1")
    os.setregid(0, 0)
    time.sleep(3)
    start_time = time.monotonic()
    problems = list(filter(None, pool.map(lambda path: check_file(client, path, contents[path]), contents)))
    log_event(f"expected: all {FILE_COUNT} files are read from the servers that have never failed")
    log_event(f"got, after {time.monotonic() - start_time:.1f} s: {len(problems)} failures {problems[:1]}")
    status = cluster.get_status()
    log_event(f"status: {status['health']} {status['problems']} {status['groups']}")
sys.exit(1 if problems else 0)
