"""Metadata servers that restart after a burst of changes never replay the log, so no leader is ever elected.

The replies of etcd to its clients are limited to $LINK_RATE (default 1gbit) in a private network namespace.
Eight jobs set extended attributes of 64 KiB for 8 s, then all metadata servers are killed and started again.
--control leaves the link unlimited.
"""
import os
import subprocess
import sys
import time

from harness.local_cluster import LocalCluster
from harness.namespaces import enter_network_namespace
from harness.script import IS_CONTROL
from harness.waiting import poll_until

LINK_RATE = os.environ.get("LINK_RATE", "1gbit")
JOB_COUNT = 8
ATTEMPT_COUNT = 4
RECOVERY_TIMEOUT_S = 45
WORKER = """
import os, sys, threading
def set_attributes(path):
    open(path, "w").close()
    while True:
        os.setxattr(path, "user.summary", os.urandom(65536))
for index in range(12):
    threading.Thread(target=set_attributes, args=(f"{sys.argv[1]}-{index}",)).start()
"""


def limit_etcd_replies(cluster):
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {LINK_RATE} burst 1mb cburst 1mb quantum 65536",
    ]
    for member in cluster.load_config()["etcd"]:
        port = member["client_address"].rsplit(":", 1)[1]
        commands.append(
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1"
        )
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def is_leader_elected_after_restart():
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], stderr=subprocess.DEVNULL)
    with LocalCluster(disk_size="512MiB") as cluster:
        if not IS_CONTROL:
            limit_etcd_replies(cluster)
        mount_point = cluster.start_mount("mount", is_warm=False)
        workers = [
            subprocess.Popen(
                [sys.executable, "-c", WORKER, mount_point / f"job{index}"],
                env=os.environ | {"FAIRFS_JOB": f"job{index}"},
                stderr=subprocess.DEVNULL,
            )
            for index in range(JOB_COUNT)
        ]
        time.sleep(8)
        cluster.control("kill", "--metadata", "all")
        for worker in workers:
            worker.kill()
        cluster.run("umount", "--force", mount_point)
        for worker in workers:
            worker.wait()
        cluster.control("restart", "--metadata", "all", "--no-wait")
        start_time = time.monotonic()
        has_leader = poll_until(lambda: cluster.get_status()["has_leader"], RECOVERY_TIMEOUT_S, interval_s=1)
        print("expected: a leader within seconds, as all daemons are up and the cluster is idle")
        print(f"got: {'a' if has_leader else 'no'} leader after {time.monotonic() - start_time:.0f} s")
        if not has_leader:
            print(cluster.run("status", check=False).stdout.strip())
            print("the end of a log:", *cluster.read_log("metadata-0").splitlines()[-3:], sep="\n  ")
            subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=False)
            print(
                "a leader once the link is unlimited:",
                poll_until(lambda: cluster.get_status()["has_leader"], 20),
            )
    return has_leader


def main():
    enter_network_namespace()
    # A server that has flushed just before the kill has too little to replay.
    return 0 if all(is_leader_elected_after_restart() for _ in range(ATTEMPT_COUNT)) else 1


if __name__ == "__main__":
    sys.exit(main())
