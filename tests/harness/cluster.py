"""What every test cluster can do: run commands, mount, and start, kill, pause and wipe its daemons."""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, Self

from harness.build import LIBRARY_PATH, PROGRAM, SOURCE_DIRECTORY, import_fairfs, use_python_package
from harness.processes import exit_on_signal, pause_processes, run_program
from harness.waiting import poll_until, wait_until

DAEMON_KINDS = ("etcd", "metadata", "storage")
TIMEOUT_EXIT_STATUS = 124


class Cluster:
    """A cluster in `directory`, by default a temporary one that the end of the `with` statement removes.

    Each process has a name, and its output goes to logs/NAME.log. Daemons are named like "storage-0". If
    $FAIRFS_TEST_LOGS names a directory, the end of the `with` statement copies the logs there. Within that
    statement, $FAIRFS_CONFIG names the cluster file.
    """

    def __init__(self, directory: Path | None = None) -> None:
        self._is_temporary = directory is None
        self.directory = directory or Path(tempfile.mkdtemp(prefix="fairfs-test-"))
        if self._is_temporary:
            self.directory.chmod(0o755)
        self.config_path = self.directory / "cluster.toml"
        self.command_timeout_s = 120 if self._is_temporary else 300
        self.program = PROGRAM
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.mount_processes: dict[Path, subprocess.Popen[bytes]] = {}
        self.mount_points: list[Path] = []
        self.cleanup = contextlib.ExitStack()  # Runs at the end, before the processes are killed.

    def __enter__(self) -> Self:
        self._outer_handler = signal.signal(signal.SIGTERM, exit_on_signal)
        self._outer_config = os.environ.get("FAIRFS_CONFIG")
        os.environ["FAIRFS_CONFIG"] = str(self.config_path)
        try:
            self._set_up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self._tear_down()
        if log_directory := os.environ.get("FAIRFS_TEST_LOGS"):
            shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        if self._is_temporary:
            self._remove_directory()
        signal.signal(signal.SIGTERM, self._outer_handler)
        os.environ.pop("FAIRFS_CONFIG", None)
        if self._outer_config:
            os.environ["FAIRFS_CONFIG"] = self._outer_config

    def _set_up(self) -> None:
        pass

    def _tear_down(self) -> None:
        self.cleanup.close()
        for process in self.mount_processes.values():
            process.send_signal(signal.SIGCONT)
        for mount_point in dict.fromkeys([*reversed(self.mount_points), *self.mount_processes]):
            self.try_run("umount", "--force", mount_point, timeout_s=30)
        for process in self.mount_processes.values():
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(10)
            process.kill()
        self.kill(*self.processes)

    def _remove_directory(self) -> None:
        subprocess.run(["rm", "-rf", "--one-file-system", self.directory])

    # Commands and status.

    @property
    def environment(self) -> dict[str, str]:
        """This process's environment, with this cluster's file in FAIRFS_CONFIG."""
        return os.environ | {"FAIRFS_CONFIG": str(self.config_path)}

    def run(
        self, *arguments: object, uid: int | None = None, timeout_s: float | None = None, **options: Any
    ) -> subprocess.CompletedProcess[Any]:
        """Run `fairfs ARGUMENTS`. Unless `check` is False, a nonzero exit status is an AssertionError."""
        if uid is not None:
            options = {"user": uid, "group": uid, "extra_groups": [], "cwd": "/"} | options
        options.setdefault("env", self.environment)
        return run_program([self.program, *arguments], timeout_s or self.command_timeout_s, **options)

    def try_run(self, *arguments: object, timeout_s: float = 60) -> tuple[int, str]:
        """Return the exit status of `fairfs ARGUMENTS`, or 124 after `timeout_s`, and its output."""
        try:
            result = self.run(*arguments, check=False, timeout_s=timeout_s)
        except subprocess.TimeoutExpired:
            return TIMEOUT_EXIT_STATUS, f"no result within {timeout_s} s"
        return result.returncode, (result.stdout + result.stderr).strip()

    def get_status(self, timeout_s: float = 60) -> dict[str, Any]:
        """Return `status --json`. If the command prints no status, its message is the only problem."""
        output = self.try_run("status", "--json", timeout_s=timeout_s)[1]
        if output.startswith("{"):
            return dict(json.JSONDecoder().raw_decode(output)[0])
        return {"health": "unknown", "has_leader": False, "problems": [output]}

    def find_leader(self) -> str:
        """Return the name of the metadata leader, or "metadata-0" if `status` names none within 3 s."""
        servers = self.get_status(timeout_s=3).get("metadata_servers", [])
        return f"metadata-{next((index for index, server in enumerate(servers) if server['is_leader']), 0)}"

    def wait_until_healthy(self, timeout_s: int = 60) -> dict[str, Any]:
        """Return the first healthy status."""
        result = self.run("status", "--json", "--wait", timeout_s, timeout_s=timeout_s + 60)
        return dict(json.loads(result.stdout))

    def wait_until_settled(self, timeout_s: float = 60) -> None:
        """Wait until the cluster is healthy and no replica group is moving."""

        def is_settled() -> bool:
            status = self.get_status()
            return bool(status["health"] == "healthy" and status["groups"]["moving"] == 0)

        assert poll_until(is_settled, timeout_s, 0.1), f"after {timeout_s} s: {self.get_status()['problems']}"

    def poll_problems(self, timeout_s: float) -> list[str]:
        """Wait until the status has a leader and no problem. Return those that remain after `timeout_s`."""
        problems: list[str] = []

        def has_no_problem() -> bool:
            status = self.get_status(timeout_s=20)
            problems[:] = status["problems"] or ([] if status["has_leader"] else ["no leader"])
            return not problems

        poll_until(has_no_problem, timeout_s, 0.3)
        return problems

    def load_config(self) -> dict[str, Any]:
        return tomllib.loads(self.config_path.read_text())

    def edit_config(self, old_text: str, new_text: str) -> None:
        text = self.config_path.read_text()
        assert old_text in text, f"{old_text!r} is not in {self.config_path}"
        self.config_path.write_text(text.replace(old_text, new_text))

    def get_disk_path(self, server_index: int, slot: int = 0) -> Path:
        return self.directory / f"storage-{server_index}" / f"disk-{slot}"

    # Processes.

    def start_process(self, name: str, command: Iterable[object], **options: Any) -> subprocess.Popen[bytes]:
        """Run `command` in the background, at most until the end of the cluster."""
        options = {"env": self.environment, "stdin": subprocess.DEVNULL, "start_new_session": True, **options}
        (self.directory / "logs").mkdir(exist_ok=True)
        with open(self.directory / "logs" / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, **options
            )
        return self.processes[name]

    def start_command(self, name: str, *arguments: object, **options: Any) -> subprocess.Popen[bytes]:
        """Run `fairfs ARGUMENTS` in the background."""
        return self.start_process(name, [self.program, *arguments], **options)

    def start_daemon(self, name: str, *arguments: object, **options: Any) -> Any:
        """Start the daemon `name` without waiting for it, and return its process if that is a child."""
        kind, index = name.split("-")
        return self.start_command(name, "daemon", kind, "--index", index, *arguments, **options)

    def start_daemons(self, *names: str) -> None:
        """Start those of the daemons `names` that are not running."""
        for name in names:
            if not self.is_running(name):
                self.start_daemon(name)

    def list_daemons(self, *kinds: str) -> list[str]:
        """Return the names of the cluster file's daemons of `kinds`, by default of all."""
        config = self.load_config()
        return [f"{kind}-{index}" for kind in kinds or DAEMON_KINDS for index in range(len(config[kind]))]

    def read_log(self, name: str) -> str:
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def get_pid(self, name: str) -> int:
        return self.processes[name].pid

    def is_running(self, name: str) -> bool:
        return name in self.processes and self.processes[name].poll() is None

    def send_signal(self, signal_number: int, *names: str) -> None:
        for name in filter(self.is_running, names):
            os.kill(self.get_pid(name), signal_number)

    def pause(self, *names: str) -> contextlib.AbstractContextManager[None]:
        """Stop the processes `names` for the duration of a `with` statement."""
        return pause_processes(*map(self.get_pid, names))

    def kill(self, *names: str) -> None:
        """Send SIGKILL to the processes `names`, and wait until they have exited."""
        self.send_signal(signal.SIGKILL, *names)
        for name in names:
            self.stop(name, signal.SIGKILL)

    def stop(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        """Signal the child process `name`, if any, and kill its process group once it exits or after 10 s."""
        if (process := self.processes.pop(name, None)) is None:
            return
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def restart(self, name: str, signal_number: int = signal.SIGTERM) -> None:
        self.stop(name, signal_number)
        self.start_daemon(name)

    def wipe(self, name: str) -> None:
        """Kill the daemon `name`, and leave it an empty directory or blank disks."""
        self.kill(name)
        if not name.startswith("storage-"):
            shutil.rmtree(self.directory / name)
            return
        for path in (self.directory / name).iterdir():
            if path.suffix == ".control":  # The state of the disk model.
                path.unlink()
                continue
            size = path.stat().st_size
            os.truncate(path, 0)
            os.truncate(path, size)

    # Clients.

    def mount(self, name: str | Path = "mount", *arguments: object, **options: Any) -> Path:
        """Mount on `name`, which is relative to the cluster's directory, and return the mount point."""
        mount_point = self.directory / name
        mount_point.mkdir(exist_ok=True)
        self.run("mount", mount_point, *arguments, **options)
        self.mount_points.append(mount_point)
        return mount_point

    @contextlib.contextmanager
    def use_mount(self, name: str | Path = "mount", *arguments: object) -> Iterator[Path]:
        """Mount for the duration of a `with` statement."""
        mount_point = self.mount(name, *arguments)
        try:
            yield mount_point
        finally:
            if self.run("umount", "--force", mount_point, check=False).returncode == 0:
                self.mount_points.remove(mount_point)

    def start_mount(
        self, name: str, *arguments: object, prefix: Sequence[str] = (), is_warm: bool = True, **options: Any
    ) -> Path:
        """Mount as the child process `name`, which can be killed or paused, and return the mount point.

        `prefix` is a command that runs the mount. With `is_warm`, the mount has listed its root directory.
        """
        mount_point = self.directory / name
        mount_point.mkdir(exist_ok=True)
        command = [*prefix, self.program, "mount", "--foreground", mount_point, *arguments]
        options.setdefault("start_new_session", False)
        self.mount_processes[mount_point] = self.start_process(name, command, **options)
        wait_until(mount_point.is_mount, timeout_s=30, interval_s=0.01)
        if is_warm:
            os.listdir(mount_point)
            time.sleep(0.2)
        return mount_point

    def connect_client(self, **options: Any) -> Any:
        """Return a client of the Python package."""
        return import_fairfs().Client(self.config_path, **options)

    def read_file(self, path: object) -> bytes:
        """Read `path` with `fairfs get`, which uses no mount."""
        output_path = self.directory / "fetched"
        self.run("get", path, output_path)
        data = output_path.read_bytes()
        output_path.unlink()
        return data

    # Other users.

    def start_munged(self, name: str = "munge", key_name: str = "munge", **options: Any) -> None:
        """Start a MUNGE daemon on NAME.socket with the key KEY_NAME.key, which is created if necessary."""
        key_path = self.directory / f"{key_name}.key"
        if not key_path.exists():
            key_path.touch(0o600)
            key_path.write_bytes(os.urandom(32))
        paths = [
            f"--{option}={self.directory}/{name}.{option}" for option in ("socket", "pid-file", "seed-file")
        ]
        (self.directory / f"{name}.pid-file").unlink(missing_ok=True)
        command = ["/usr/sbin/munged", "--foreground", "--force", f"--key-file={key_path}", *paths]
        self.start_process(name, command, **options)
        wait_until((self.directory / f"{name}.pid-file").exists)

    def share_build(self) -> None:
        """Use copies of the program, the library and the Python package that every uid can read."""
        self.program = str(shutil.copy(PROGRAM, self.directory))
        shutil.copytree(SOURCE_DIRECTORY / "python/fairfs", self.directory / "python/fairfs")
        use_python_package(self.directory / "python", Path(shutil.copy(LIBRARY_PATH, self.directory)))
