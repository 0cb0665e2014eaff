"""A disk with a label in its last MiB must be refused, also if its size is not a multiple of 4 KiB.

DDF and Intel RAID metadata lie in the last two 512-byte sectors. The control uses a size that is a multiple
of 4 KiB.
"""
import sys
import time

from harness.disks import overwrite_range
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, log_event

DISK_SIZE = 64 * MIB + (0 if IS_CONTROL else 1024)

with LocalCluster(server_count=2, disk_size="64MiB", has_child_daemons=True) as cluster:
    path = cluster.get_disk_path(0)
    path.unlink()
    path.touch()
    overwrite_range(path, DISK_SIZE - 1024, b"Intel Raid ISM Cfg Sig. ".ljust(1024, b"\1"))
    cluster.start_daemons("storage-0")
    time.sleep(4)
    with open(path, "rb") as file:
        is_formatted = file.read(8) == b"fairfs-d"
    log_event(
        f"expected: the disk of {DISK_SIZE} bytes is refused; got: it is"
        f" {'formatted' if is_formatted else 'refused'}"
    )
sys.exit(1 if is_formatted else 0)
