"""O5: fsck exits with 0 without reading a damaged file that moves before its scrub and then goes offline.

--control leaves the new holders running.
"""
import signal
import subprocess
import sys
import time

from harness.build import PROGRAM
from harness.disks import find_all_offsets, overwrite_range
from harness.fault_disk import add_fault_disk
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, KIB, log_event, make_data
from harness.waiting import poll_until

FILE_COUNT = 140  # More than the objects of one disk in the first round of fsck.


def list_daemons(*servers):
    return [f"storage-{server}" for server in servers]


with LocalCluster(server_count=6, disk_size="256MiB", has_child_daemons=True) as cluster:
    disk = add_fault_disk(cluster, 2)
    cluster.start_all()
    client = cluster.connect_client(timeout_s=20)
    for directory, servers, count in (("/moved", "0,1", FILE_COUNT), ("/slow", "2,3", 1)):
        assert cluster.try_run("mkdir", directory)[0] == 0
        assert cluster.try_run("layout", "set", directory, "--servers", servers)[0] == 0
        for index in range(count):
            with client.open(f"{directory}/{index}", "w") as file:
                file.write_at(0, make_data(index, 4 * KIB))
    for path in map(cluster.get_disk_path, (0, 1)):
        for offset in find_all_offsets(path, make_data(FILE_COUNT - 1, 4 * KIB)[:64]):
            overwrite_range(path, offset, bytes(64))
    disk.set_fault("read_hang")
    check = subprocess.Popen([PROGRAM, "fsck", "--config", cluster.config_path])
    try:
        assert poll_until(disk.get_blocked_count, 20), "fsck has not read the disk of server 2"
        time.sleep(1)
        check.send_signal(signal.SIGSTOP)
        cluster.send_signal(signal.SIGKILL, *list_daemons(2, 3))  # fsck retries them for 30 s.
        disk.clear_faults()
        cluster.kill(*list_daemons(2, 3))
        for server in (0, 1):
            result = cluster.try_run("disk", "drain", "--server", server)
            assert result[0] == 0, result
        check.send_signal(signal.SIGCONT)
        time.sleep(4)
        if not IS_CONTROL:
            cluster.kill(*list_daemons(4, 5))
        cluster.start_daemons(*list_daemons(2, 3))
        exit_code = check.wait(120)
    finally:
        check.kill()
    log_event(f"expected exit code 1, got {exit_code}")
sys.exit(exit_code != 1)
