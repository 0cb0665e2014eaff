"""A fairfs cluster with one storage server on each device, and optionally a flash drive in each server."""
import json
import re
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path

from processes import run_command


class FairfsCluster:
    def __init__(
        self,
        stack: ExitStack,
        directory: Path,
        binary_directory: Path,
        devices: list[Path],
        flash_devices: Sequence[Path] = (),
        code: str | None = None,
    ) -> None:
        """With a `code`, such as "4+2", a workload's input files migrate to it before the measurement."""
        self.stack, self.code = stack, code
        self.program, self.directory = binary_directory / "fairfs", directory / "fairfs"
        self.config_path = self.directory / "cluster.toml"
        # The first start writes a cluster file. The second uses it with the devices in place of its files.
        flash_options: list[object] = []
        if flash_devices:
            # The size determines the number of shards in the cluster file.
            flash_size = run_command("blockdev", "--getsize64", flash_devices[0])
            flash_options = ["--flash-per-server", 1, "--flash-size", flash_size]
        self._control("up", "--servers", len(devices), *flash_options)
        self._control("down")
        run_command("find", self.directory, "-mindepth", 2, "-path", "*-[0-9]*/*", "-delete")
        paths = {"disk": iter(devices), "flash": iter(flash_devices)}
        self.config_path.write_text(
            re.sub(
                r'path = "[^"]*/(disk|flash)-0"(, size = \d+|, sparse = true)*',
                lambda match: f'path = "{next(paths[match[1]])}"',
                self.config_path.read_text(),
            )
        )
        stack.callback(self._control, "down")
        self._control("up")
        if code:
            self._run_fairfs("pool", "set", "capacity", "--code", code)

    def mount(self, mount_directory: Path) -> None:
        self._run_fairfs("mount", mount_directory)
        self.stack.callback(self._run_fairfs, "umount", "--force", mount_directory)

    def run_workload(self, workload_path: Path, duration_s: float) -> tuple[str, float]:
        """Return the trace and the Unix time of its start."""
        run_command(
            self.program,
            "bench",
            "run",
            workload_path,
            f"--set=duration_s={duration_s}",
            *([f"--set=cluster.erasure_code={self.code}"] if self.code else []),
            "--cluster",
            self.config_path,
            "--output",
            self.directory / "out",
        )
        report = json.loads((self.directory / "out/report.json").read_text())
        return (self.directory / "out/trace.csv").read_text(), report["start_unix_us"] / 1e6

    def _run_fairfs(self, *arguments: object) -> None:
        run_command("env", f"FAIRFS_CONFIG={self.config_path}", self.program, *arguments)

    def _control(self, action: str, *arguments: object) -> None:
        run_command(self.program, "cluster", action, "--dir", self.directory, *arguments)
