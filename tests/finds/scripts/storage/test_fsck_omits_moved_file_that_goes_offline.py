"""O5: fsck exits with 0 without reading a damaged file that moves before its scrub and then goes offline.

--control leaves the new holders running.
"""
import signal
import subprocess
import sys
import time

from storage_cluster import (
    IS_CONTROL, KIB, PROGRAM, Cluster, find_all_offsets, log_event, make_data, overwrite_range, wait_until,
)

FILE_COUNT = 140  # More than the objects of one disk in the first round of fsck.


def list_daemons(*servers):
    return [("storage", server) for server in servers]


with Cluster(6) as cluster:
    disk = cluster.add_fault_disk(2)
    cluster.start_all()
    client = cluster.connect()
    for directory, servers, count in (("/moved", "0,1", FILE_COUNT), ("/slow", "2,3", 1)):
        assert cluster.run_command("mkdir", directory)[0] == 0
        assert cluster.run_command("layout", "set", directory, "--servers", servers)[0] == 0
        for index in range(count):
            with client.open(f"{directory}/{index}", "w") as file:
                file.write_at(0, make_data(index, 4 * KIB))
    for path in map(cluster.get_disk_path, (0, 1)):
        for offset in find_all_offsets(path, make_data(FILE_COUNT - 1, 4 * KIB)[:64]):
            overwrite_range(path, offset, bytes(64))
    disk.set_fault("read_hang")
    check = subprocess.Popen([PROGRAM, "fsck", "--config", cluster.config_path])
    try:
        assert wait_until(disk.get_blocked_count, 20), "fsck has not read the disk of server 2"
        time.sleep(1)
        check.send_signal(signal.SIGSTOP)
        cluster.signal_daemons(signal.SIGKILL, *list_daemons(2, 3))  # fsck retries them for 30 s.
        disk.clear_faults()
        cluster.kill_daemons(*list_daemons(2, 3))
        for server in (0, 1):
            result = cluster.run_command("disk", "drain", "--server", server)
            assert result[0] == 0, result
        check.send_signal(signal.SIGCONT)
        time.sleep(4)
        if not IS_CONTROL:
            cluster.kill_daemons(*list_daemons(4, 5))
        cluster.start_daemons(*list_daemons(2, 3))
        exit_code = check.wait(120)
    finally:
        check.kill()
    log_event(f"expected exit code 1, got {exit_code}")
sys.exit(exit_code != 1)
