"""One unreadable sector in one of the two superblock copies must not prevent the disk from opening.

The control damages the same block with wrong bytes instead of a read error.
"""
import sys

from storage_cluster import (
    IS_CONTROL,
    MIB,
    Cluster,
    check_file,
    log_event,
    make_data,
    overwrite_range,
    wait_until,
)

with Cluster(2) as cluster:
    disk = cluster.add_fault_disk(0)
    cluster.start_all()
    expected = make_data(1, 4 * MIB)
    with cluster.connect().open("/file", "w") as file:
        file.write_at(0, expected)
    cluster.kill_daemons(*cluster.storage_daemons)
    if IS_CONTROL:
        overwrite_range(cluster.get_disk_path(0), 4096, b"\x55" * 512)
    else:
        disk.set_fault("read_error", 4096, 4096 + 512)
    cluster.start_daemons(*cluster.storage_daemons)
    wait_until(cluster.is_healthy, 15)
    problem = check_file(cluster.connect(timeout_s=10), "/file", expected)
    log_event("expected: the disk opens from superblock copy 0, and /file is readable")
    log_event(f"got: {problem or '/file is intact'}")
    log_event(f"status: {cluster.get_status()['problems']}")
    log_event(
        f"server 0: exit code {cluster.processes['storage', 0].poll()},"
        f" {cluster.read_log('storage', 0).splitlines()[-1]}"
    )
sys.exit(1 if problem else 0)
