"""After `disk accept-loss`, truncated data returns if the file has since been extended in 8 other epochs.

Server 5 is down, and later has the only copy. Each open file is emptied, and then extended once after each of
9 restarts of a storage server. --control makes the same extensions without restarts.
"""
import time

from harness.script import IS_CONTROL, KIB, exit_with_verdict, make_data, report_difference
from harness.waiting import wait_until
from loss_support import bootstrap_cluster, replace_drives, stop_until_repaired
from operated_cluster import OperatedCluster

SIZE, EXTENSION_COUNT = 256 * KIB, 9
PATHS = [f"/file-{index}" for index in range(12)]

with OperatedCluster() as cluster:
    bootstrap_cluster(cluster)
    cluster.write_files({path: make_data(path, SIZE) for path in PATHS})
    stop_until_repaired(cluster, "storage-5")
    with cluster.connect_client(timeout_s=60) as client:
        files = [client.open(path, "w") for path in PATHS]
        for count in range(1, EXTENSION_COUNT + 1):
            if not IS_CONTROL:
                cluster.restart("storage-3")
                time.sleep(1.5)
                wait_until(lambda: cluster.get_status()["groups"]["degraded"] == 0, 60, 0.3)
            for file in files:
                file.truncate(SIZE + count)
        for file in files:
            file.close()
    contents = dict.fromkeys(PATHS, bytes(SIZE + EXTENSION_COUNT))
    assert not cluster.list_bad_files(contents), "a file is wrong before the loss"
    replace_drives(cluster, ["storage-3", "storage-4"])
    with cluster.connect_client(timeout_s=30) as client:
        revived = [path for path in PATHS if client.open(path).read_at(0, SIZE) == make_data(path, SIZE)]
    exit_with_verdict(report_difference("files with their truncated data", [], revived))
