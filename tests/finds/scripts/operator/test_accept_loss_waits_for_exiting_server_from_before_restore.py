"""`metadata accept-loss` times out while systemd restarts a metadata server that missed a restore.

Host 1 is dead and host 0 is intact. --control removes the metadata directory of host 2.
"""
import shutil
import sys
import time

from harness.configured_cluster import ConfiguredCluster
from harness.files import compare_files
from missed_restore_support import KINDS, restore_without_host_2

with ConfiguredCluster() as cluster:
    contents = restore_without_host_2(cluster)
    if "--control" in sys.argv:
        shutil.rmtree(cluster.directory / "metadata-2")
    cluster.start_all("storage")
    for kind in KINDS:
        for index in (0, 2):
            cluster.start_daemon(f"{kind}-{index}")
    time.sleep(6)
    start_time = time.monotonic()
    process = cluster.start_command("command", "metadata", "accept-loss")
    while process.poll() is None and time.monotonic() - start_time < 140:
        time.sleep(0.1)
        if cluster.processes["metadata-2"].poll() is not None:
            time.sleep(1)  # RestartSec of fairfs-metadata@.service.
            cluster.start_daemon("metadata-2")
    exit_status = process.poll()
    print("expected: exit status 0")
    print(f"got: {exit_status} after {time.monotonic() - start_time:.0f} s: {cluster.read_log('command')}")
    time.sleep(15)
    print("15 s later:", cluster.run("status", check=False).stdout)
    print("unreadable:", compare_files(cluster, {"/after-restore/0": contents["/after-restore/0"]}))
sys.exit(0 if exit_status == 0 else 1)
