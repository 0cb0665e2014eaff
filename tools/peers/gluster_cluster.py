"""A sharded GlusterFS volume with one XFS brick on each device and two replicas."""
import os
from contextlib import ExitStack
from pathlib import Path

from processes import run_command, start_daemon, wait_until


class GlusterCluster:
    """Needs private mount, network and process namespaces, because glusterd uses fixed paths and ports."""

    def __init__(
        self, stack: ExitStack, directory: Path, host: str, devices: list[Path], options: dict
    ) -> None:
        self.target, self.directory = host, directory
        for state_directory in ("/var/lib/glusterd", "/var/log/glusterfs", "/run"):
            Path(state_directory).mkdir(exist_ok=True)
            run_command("mount", "-t", "tmpfs", "none", state_directory)
        bricks = []
        for index, device in enumerate(devices):
            brick_directory = directory / f"brick{index}"
            brick_directory.mkdir()
            run_command("mkfs.xfs", "-K", "-i", "size=512", device)
            run_command("mount", "-o", "noatime", device, brick_directory)
            stack.callback(run_command, "umount", brick_directory)
            bricks.append(f"{host}:{brick_directory}/data")
        start_daemon(stack, directory / "glusterd.log", "glusterd", "--no-daemon")
        wait_until(Path("/run/glusterd.socket").exists, "starting glusterd")
        self._run_gluster("create", "data", "replica", 2, *bricks, "force")
        for name, value in options.items():
            self._run_gluster("set", "data", name, value)
        self._run_gluster("start", "data")
        stack.callback(self._run_gluster, "stop", "data")

    def drop_caches(self) -> None:
        """Evict file data from the bricks' page cache. Inodes and directories stay cached."""
        for brick_directory in self.directory.glob("brick*"):
            run_command("sync", "--file-system", brick_directory)
            for path in filter(Path.is_file, brick_directory.rglob("*")):
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def _run_gluster(self, *arguments: object) -> None:
        run_command("gluster", "--mode=script", "volume", *arguments)
