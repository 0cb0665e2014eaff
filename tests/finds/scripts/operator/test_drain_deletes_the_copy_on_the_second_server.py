"""Two full copies on one server count as two, so the other server deletes its copy, and one crash loses data.

Disk 0 of server 0 drains to another disk of server 0. Server 1 restarts once during the drain. Later, with
all servers up, server 0 is destroyed. --control omits the restart, and --no-drain omits the drain.
"""
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files, put_files
from harness.script import MIB

FILE_COUNT = 64
DISK_SIZE_MIB = 1024
DISK_MODEL = "{ bandwidth_mib_s = 8, seek_ms = 0.1, flush_ms = 0.1 }"


def get_used_mib(cluster, paths):
    disks = {disk["path"]: disk for disk in cluster.get_status()["disks"]}
    used_bytes = [disks[str(path)]["capacity_bytes"] - disks[str(path)]["free_bytes"] for path in paths]
    return [byte_count // MIB for byte_count in used_bytes]


def poll_usage(cluster, paths, condition, timeout_s):
    """Return the used MiB of `paths` once they satisfy `condition`, or after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not condition(used_mib := get_used_mib(cluster, paths)) and time.monotonic() < deadline:
        time.sleep(0.1)
    return used_mib


def main():
    with ConfiguredCluster() as cluster:
        cluster.add_server([DISK_SIZE_MIB], rack="r0")
        cluster.add_server([DISK_SIZE_MIB], rack="r1")
        cluster.bootstrap()
        contents = put_files(cluster, "data", FILE_COUNT, MIB)

        cluster.add_disk(0, DISK_SIZE_MIB)
        cluster.add_server([DISK_SIZE_MIB], rack="r1")
        for server in cluster.servers:
            server["disk_options"] = f", model = {DISK_MODEL}"
        cluster.write_config()
        cluster.start_daemon("storage-2")
        cluster.stop("storage-0")
        cluster.stop("storage-1")
        cluster.start_daemon("storage-0")
        cluster.start_daemon("storage-1")
        time.sleep(1)
        cluster.wait_until_healthy()
        paths = [path for server in cluster.servers for path in server["disks"]]
        print("used MiB of server 0's two disks, server 1 and server 2:", get_used_mib(cluster, paths))

        if "--no-drain" not in sys.argv:
            cluster.start_command("drain", "disk", "drain", cluster.find_disk(paths[0])["id"])
            print("during the drain:", poll_usage(cluster, paths, lambda used: used[1] > FILE_COUNT // 2, 30))
        if "--control" not in sys.argv:
            cluster.stop("storage-1")
            time.sleep(2)
            cluster.start_daemon("storage-1")
        used_mib = poll_usage(cluster, paths, lambda used: used[2] < FILE_COUNT // 8, 15)
        print("before server 0 is destroyed:", used_mib)
        print(cluster.run("status").stdout)

        cluster.stop("storage-0", signal.SIGKILL)
        time.sleep(3)
        print(cluster.run("disk", "accept-loss").stdout, end="")
        time.sleep(2)
        differences = compare_files(cluster, contents)
        print(f"expected: all {FILE_COUNT} files survive the loss of server 0")
        print(f"got: {len(differences)} files differ", *differences[:3], sep="\n  ")
        return 1 if differences else 0


sys.exit(main())
