"""If every read of a device fails for OUTAGE_S, a disk file on that device must keep its contents.

Server 1 is down. Server 0's disk is a preallocated file in ext4. No byte of any disk is changed. With
--control, the disk is the failing device itself.
"""
import time
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

from file_backed_disk import mount_file_system
from index_damage import restart_in_turn
from harness.fault_disk import add_fault_disk
from harness.files import check_file
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, log_event, make_data
from harness.waiting import poll_until

FILE_COUNT, OUTAGE_S = 20, 15

with LocalCluster(server_count=3, disk_size="256MiB", has_child_daemons=True) as cluster:
    with nullcontext(add_fault_disk(cluster, 0)) if IS_CONTROL else mount_file_system(cluster, 0) as device:
        cluster.start_all()
        client = cluster.connect_client(timeout_s=20)
        contents = {f"/file{index}": make_data(index, 64 * KIB) for index in range(FILE_COUNT)}
        for path, data in contents.items():
            with client.open(path, "w") as file:
                file.write_at(0, data)
        restart_in_turn(cluster, [0, 0])  # Leaves the index pages of server 0 uncached.
        cluster.kill("storage-1")
        time.sleep(3)
        device.set_fault("read_error")
        with ThreadPoolExecutor(FILE_COUNT) as pool:
            for path, data in contents.items():
                pool.submit(check_file, client, path, data)
            time.sleep(OUTAGE_S)
            device.clear_faults()
        log_event(f"the device works again after {device.get_error_count()} failed reads")
        poll_until(lambda: cluster.get_status()["groups"]["degraded"] == 0, 30)
        time.sleep(3)
        problems = [problem for path, data in contents.items() if (problem := check_file(client, path, data))]
        log_event(f"expected: all {FILE_COUNT} files are intact")
        log_event(f"got: {len(problems)} are not: {problems[:1]}")
        log_event(f"pages given up: {cluster.read_log('storage-0').count('lost the index page')}")
sys.exit(1 if problems else 0)
