"""`ls -l` of directories that another node has moved must take about as long as that of other directories.

Mount A creates directories in `queue`, mount B moves each to `done`, and A runs `ls -l done`. The same
listing on a new mount is the reference. With --control, A does the moves itself.
"""
import os
import subprocess
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

DIRECTORY_COUNT = int(os.environ.get("DIRECTORY_COUNT", 2000))
MAX_TIME_RATIO = 5


def read_cpu_time(process_ids):
    tick_count = 0
    for process_id in process_ids:
        with open(f"/proc/{process_id}/stat") as file:
            tick_count += sum(map(int, file.read().rsplit(")", 1)[1].split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def measure_listing(cluster, mount):
    process_ids = cluster.list_daemon_pids("metadata")
    start_time, start_cpu_time = time.monotonic(), read_cpu_time(process_ids)
    subprocess.run(["timeout", "60", "ls", "-l", mount / "done"], stdout=subprocess.DEVNULL)
    duration = time.monotonic() - start_time
    cpu_time = read_cpu_time(process_ids) - start_cpu_time
    print(f"mount {mount.name}: ls -l took {duration:.2f} s, and {cpu_time:.2f} s of metadata server CPU")
    return duration


with LocalCluster() as cluster:
    mount_a, mount_b, mount_c = (cluster.start_mount(name) for name in "abc")
    (mount_a / "queue").mkdir()
    (mount_a / "done").mkdir()
    for index in range(DIRECTORY_COUNT):
        (mount_a / f"queue/{index}").mkdir()
    mover = mount_a if IS_CONTROL else mount_b
    for index in range(DIRECTORY_COUNT):
        os.rename(mover / f"queue/{index}", mover / f"done/{index}")
    reference_duration = measure_listing(cluster, mount_c)
    ratio = measure_listing(cluster, mount_a) / reference_duration
    print(f"expected a ratio below {MAX_TIME_RATIO}, got {ratio:.1f}")
exit_with_verdict(ratio >= MAX_TIME_RATIO)
