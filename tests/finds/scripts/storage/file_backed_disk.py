"""A disk that is a file in ext4, on a loop device whose reads can be made to fail."""
import subprocess
from contextlib import contextmanager

from harness.fault_disk import FaultDisk
from harness.script import MIB


@contextmanager
def mount_file_system(cluster, server):
    """Give `server` a preallocated disk file in a new file system, and yield the FaultDisk below it."""
    image, mount_point = cluster.directory / "image", cluster.directory / "ext4"
    with open(image, "wb") as file:
        file.truncate(400 * MIB)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-E", "lazy_itable_init=0", image], check=True)
    device = FaultDisk(cluster.directory, image)
    mount_point.mkdir()
    try:
        subprocess.run(["mount", "-o", "loop", device.path, mount_point], check=True, timeout=30)
        try:
            path = mount_point / "disk"
            subprocess.run(["fallocate", "--length", "256MiB", path], check=True)
            source = f"if={cluster.get_disk_path(server)}"
            subprocess.run(
                ["dd", source, f"of={path}", "bs=1M", "conv=sparse,notrunc,fsync", "status=none"], check=True
            )
            cluster.edit_config(f'"storage-{server}/disk-0"', f'"{path}"')
            yield device
        finally:
            device.clear_faults()
            cluster.kill(f"storage-{server}")
            subprocess.run(f"for _ in 1 2 3 4 5; do umount {mount_point} && break; sleep 1; done", shell=True)
    finally:
        device.close()
