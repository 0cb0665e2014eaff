"""While a server does not answer, the monitor reports its read error counters as 0.

Prometheus takes that for a reset and counts the old errors again, so FairfsDiskReturnsBadData fires for a
disk with no new error. --control does not pause the server.
"""
import signal
import sys
import time
import urllib.request

from harness.configured_cluster import ConfiguredCluster
from harness.files import put_files
from harness.script import MIB

SERIES = 'fairfs_disk_read_errors_total{disk="%d",server="0"}'


def get_counter(address, series):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    lines = opener.open(f"http://{address}/metrics", timeout=10).read().decode().splitlines()
    return next((int(line.split()[1]) for line in lines if line.startswith(series)), None)


def main():
    with ConfiguredCluster() as cluster:
        for _ in range(2):
            cluster.add_server([64])
        cluster.bootstrap()
        address = f"{cluster.network}.50:19464"
        cluster.start_command("monitor", "monitor", "--listen", address)
        data = put_files(cluster, "data", 1, MIB)["/data/0"]
        path = cluster.servers[0]["disks"][0]
        series = SERIES % cluster.find_disk(path)["id"]
        with open(path, "r+b") as file:
            file.seek(file.read().index(data[8192:8256]))
            file.write(b"damage")
        cluster.run("fsck")
        time.sleep(3)
        values = [get_counter(address, series)]
        if "--control" not in sys.argv:
            cluster.processes["storage-0"].send_signal(signal.SIGSTOP)
        time.sleep(4)
        values.append(get_counter(address, series))
        cluster.processes["storage-0"].send_signal(signal.SIGCONT)
        time.sleep(3)
        values.append(get_counter(address, series))
        values = [value for value in values if value is not None]
        print("expected: the counter is absent or constant, because the server does not restart")
        print(f"got: {values}")
        return 0 if len(set(values)) == 1 else 1


sys.exit(main())
