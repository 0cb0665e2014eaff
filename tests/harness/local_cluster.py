"""Clusters that `fairfs cluster up` creates."""
import os
import shutil
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.users import PROJECT_GID
from harness.waiting import wait_until

_OPTIONS_BY_KIND = {"storage": "--server", "metadata": "--metadata", "etcd": "--etcd"}


class LocalCluster(Cluster):
    """The `with` statement runs `cluster up` with `options`. Without one, call control() and destroy().

    With `has_child_daemons`, the statement stops the new cluster again, and start_daemon() runs `fairfs
    daemon` as a child process. A test can then prepare disks and the cluster file first.
    """

    def __init__(
        self,
        directory: Path | None = None,
        *,
        server_count: int = 3,
        disk_size: str = "1GiB",
        options: Sequence[object] = (),
        has_child_daemons: bool = False,
    ) -> None:
        super().__init__(directory)
        self.server_count = server_count
        self._options = ["--servers", server_count, "--disk-size", disk_size, *options]
        self._has_child_daemons = has_child_daemons

    def _set_up(self) -> None:
        self.control("up", *self._options)
        if self._has_child_daemons:
            self.control("down")

    def _tear_down(self) -> None:
        self.send_signal(signal.SIGCONT, *(path.stem for path in self.directory.glob("run/*.pid")))
        super()._tear_down()
        self.control("down", check=False)

    def destroy(self) -> None:
        """Stop the cluster and remove everything but its logs."""
        self._tear_down()
        for path in self.directory.glob("*-[0-9]*"):
            shutil.rmtree(path, ignore_errors=True)

    def control(self, action: str, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        """Run `fairfs cluster ACTION` on this cluster."""
        return self.run("cluster", action, "--dir", self.directory, *arguments, **options)

    def control_daemon(self, action: str, name: str, *arguments: object, **options: Any) -> None:
        """Run `fairfs cluster ACTION` on the daemon `name`."""
        kind, index = name.split("-")
        self.control(action, _OPTIONS_BY_KIND[kind], index, *arguments, **options)

    def _is_child(self, name: str) -> bool:
        return self._has_child_daemons or name in self.processes

    def get_pid(self, name: str) -> int:
        """Return the last pid of the process `name`."""
        if self._is_child(name):
            return super().get_pid(name)
        return int((self.directory / "run" / f"{name}.pid").read_text().split()[0])

    def list_daemon_pids(self, kind: str) -> list[int]:
        return [self.get_pid(name) for name in self.list_daemons(kind)]

    def is_running(self, name: str) -> bool:
        if self._is_child(name):
            return super().is_running(name)
        try:
            return (
                os.fsencode(self.directory.name) in Path(f"/proc/{self.get_pid(name)}/cmdline").read_bytes()
            )
        except (OSError, IndexError):  # The process or its pid file is gone.
            return False

    def start_daemon(self, name: str, *arguments: object, **options: Any) -> Any:
        if self._has_child_daemons:
            return super().start_daemon(name, *arguments, **options)
        return self.control_daemon("restart", name, "--no-wait", *arguments, **options)

    def stop(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        if self._is_child(name):
            super().stop(name, signal_number)
            return
        if signal_number != signal.SIGKILL:
            self.send_signal(signal_number, name)
            wait_until(lambda: not self.is_running(name))
        self.control_daemon("kill", name)

    def start_all(self) -> None:
        """Start the daemons that are not running, and wait until the cluster has settled."""
        self.start_daemons(*self.list_daemons())
        self.wait_until_settled()


class SharedCluster(LocalCluster):
    """A cluster that other uids use through a private munged. All may write to `local_directory`."""

    def _set_up(self) -> None:
        self.share_build()
        self.local_directory = self.directory / "local"
        self.local_directory.mkdir()
        self.local_directory.chmod(0o777)
        self.start_munged()
        self.control("up", *self._options, "--set", "security.munge_socket=munge.socket")

    def mount_as(self, uid: int, name: str, *arguments: object) -> Path:
        """Mount as `uid`, a member of PROJECT_GID. Requires users.enter_mount_namespace()."""
        (self.directory / name).mkdir()
        os.chown(self.directory / name, uid, uid)
        return self.mount(name, *arguments, uid=uid, extra_groups=[PROJECT_GID], timeout_s=60)
