"""A sharded GlusterFS volume with one XFS brick on each device and two replicas."""
from contextlib import ExitStack
from pathlib import Path

from processes import drop_page_cache, run_command, start_daemon, wait_until

VOLUME_OPTIONS = {
    "features.shard": "on",
    "features.shard-block-size": "4MB",
    "cluster.eager-lock": "on",
    "performance.write-behind": "off",
    "performance.io-thread-count": "64",
    "server.outstanding-rpc-limit": "512",
    "client.event-threads": "8",
    "server.event-threads": "4",
}


class GlusterCluster:
    """Needs private mount, network and process namespaces, because glusterd uses fixed paths and ports."""

    def __init__(self, stack: ExitStack, directory: Path, host: str, devices: list[Path]) -> None:
        self.target = host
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
        for name, value in VOLUME_OPTIONS.items():
            self._run_gluster("set", "data", name, value)
        self._run_gluster("start", "data")
        stack.callback(self._run_gluster, "stop", "data")

    def drop_caches(self) -> None:
        drop_page_cache()

    def _run_gluster(self, *arguments: object) -> None:
        run_command("gluster", "--mode=script", "volume", *arguments)
