"""A disk with injectable I/O errors and hangs. Requires root, cc and libfuse3-dev."""
import mmap
import struct
import subprocess
import tempfile
from pathlib import Path

from harness.cluster import Cluster
from harness.waiting import wait_until


class FaultDisk:
    """Serves `backing_path` through FUSE at `self.path`. See fault_disk.c."""

    _FIELD_OFFSETS = {"read_error": 0, "write_error": 16, "read_hang": 32, "write_hang": 48}

    def __init__(self, directory: Path, backing_path: Path) -> None:
        program = directory / "fault_disk"
        if not program.exists():
            flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
            subprocess.run(
                ["cc", "-O2", "-o", program, Path(__file__).with_name("fault_disk.c"), *flags], check=True
            )
        self._mount_point = Path(tempfile.mkdtemp(prefix="fault-", dir=directory))
        control_path = self._mount_point.with_suffix(".control")
        control_path.write_bytes(bytes(4096))
        with open(control_path, "r+b") as file:
            self._control = mmap.mmap(file.fileno(), 4096)
        self._process = subprocess.Popen(
            [program, backing_path, control_path, self._mount_point], stderr=subprocess.DEVNULL
        )
        self.path = self._mount_point / "disk"
        wait_until(self.path.exists, 10, 0.02)

    def set_fault(self, kind: str, begin: int = 0, end: int = 1 << 62) -> None:
        struct.pack_into("QQ", self._control, self._FIELD_OFFSETS[kind], begin, end)

    def clear_faults(self) -> None:
        self._control[:64] = bytes(64)

    def get_blocked_count(self) -> int:
        return struct.unpack_from("Q", self._control, 64)[0]

    def get_error_count(self) -> int:
        return struct.unpack_from("Q", self._control, 72)[0]

    def close(self) -> None:
        subprocess.run(["umount", "--lazy", self._mount_point], check=False)
        self._process.kill()
        self._process.wait()


def add_fault_disk(cluster: Cluster, server_index: int, slot: int = 0) -> FaultDisk:
    """Route the disk through FUSE from the server's next start until the end of `cluster`."""
    disk = FaultDisk(cluster.directory, cluster.get_disk_path(server_index, slot))
    cluster.edit_config(f'"storage-{server_index}/disk-{slot}"', f'"{disk.path}"')
    cluster.cleanup.callback(disk.close)
    cluster.cleanup.callback(cluster.kill, f"storage-{server_index}")
    cluster.cleanup.callback(disk.clear_faults)
    return disk
