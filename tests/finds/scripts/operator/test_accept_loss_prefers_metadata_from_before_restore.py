"""`metadata accept-loss` continues from a directory that precedes a restore, and loses every later file.

By default all etcd directories are empty, and the current metadata server 0 is up throughout. With --reboot,
host 0 also keeps its etcd log, but is down for 15 s during the command. --control removes the old directory.
"""
import shutil
import signal
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files
from harness.waiting import wait_until
from missed_restore_support import KINDS, restore_without_host_2

with ConfiguredCluster() as cluster:
    contents = restore_without_host_2(cluster)
    names = ["etcd-1", "metadata-1", "etcd-2"]
    if "--reboot" not in sys.argv:
        names.append("etcd-0")
    if "--control" in sys.argv:
        names.append("metadata-2")
    for name in names:
        shutil.rmtree(cluster.directory / name)
    for kind in ("storage", *KINDS):
        cluster.start_all(kind)
    time.sleep(6)
    wait_until(lambda: "accept-loss" in cluster.run("status", check=False).stdout)
    process = cluster.start_command("command", "metadata", "accept-loss")
    if "--reboot" in sys.argv:
        time.sleep(2)
        for kind in KINDS:
            cluster.stop(f"{kind}-0", signal.SIGKILL)
        time.sleep(15)
        for kind in KINDS:
            cluster.start_daemon(f"{kind}-0")
    print(f"accept-loss exited with {process.wait(200)}: {cluster.read_log('command')}")
    differences = compare_files(cluster, contents)
    print(f"expected: all {len(contents)} files of host 0\ngot: {len(differences)} lost: {differences[:1]}")
sys.exit(1 if differences else 0)
