"""While every read of one disk fails, all files must be readable from their intact second copies.

The disk still accepts writes. In the control its writes fail too, which takes it offline at its first repair.
"""
import subprocess
import sys

from storage_cluster import IS_CONTROL, Cluster, check_file, log_event, make_data

FILE_COUNT, FILE_SIZE = 30, 100_000


def check_with_mount(mount_point, path, expected):
    result = subprocess.run(["cat", f"{mount_point}{path}"], capture_output=True, timeout=30)
    return None if result.stdout == expected else result.stderr.decode().strip() or "wrong data"


with Cluster(3) as cluster:
    disks = [cluster.add_fault_disk(server) for server in range(3)]
    cluster.start_all()
    cluster.add_mount(mount_point := cluster.directory / "mount")
    client = cluster.connect()
    contents = {f"/file{index}": make_data(index, FILE_SIZE) for index in range(FILE_COUNT)}
    for path, data in contents.items():
        with client.open(path, "w") as file:
            file.write_at(0, data)
    # Disk 0 is the primary of each new group that it belongs to.
    disk = disks[next(entry["server"] for entry in cluster.get_status()["disks"] if entry["id"] == 0)]
    disk.set_fault("read_error")
    if IS_CONTROL:
        disk.set_fault("write_error")

    log_event(f"expected: all {FILE_COUNT} files are readable, and status or fsck reports the disk")
    library_problems = [
        problem for path, data in contents.items() if (problem := check_file(client, path, data))
    ]
    log_event(f"got, library: {len(library_problems)} failures {library_problems[:1]}")
    mount_problems = [
        problem for path, data in contents.items() if (problem := check_with_mount(mount_point, path, data))
    ]
    log_event(f"got, cat: {len(mount_problems)} failures {mount_problems[:1]}")
    log_event(f"fsck: {cluster.run_command('fsck')}")
    status = cluster.get_status()
    log_event(
        f"status: {status['health']}, {status['problems']}, {status['warnings']};"
        f" {disk.get_error_count()} I/O errors"
    )
sys.exit(1 if library_problems or mount_problems else 0)
