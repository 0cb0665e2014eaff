"""A fairfs cluster with one storage server on each device."""
import json
import re
from contextlib import ExitStack
from pathlib import Path

from processes import run_command


class FairfsCluster:
    def __init__(
        self, stack: ExitStack, directory: Path, binary_directory: Path, devices: list[Path]
    ) -> None:
        self.program, self.directory = binary_directory / "fairfs", directory / "fairfs"
        self.config_path = self.directory / "cluster.toml"
        # The first start writes a cluster file. The second uses it with the devices in place of its files.
        self._control("up", "--servers", len(devices))
        self._control("down")
        run_command("find", self.directory, "-mindepth", 2, "-path", "*-[0-9]*/*", "-delete")
        paths = iter(devices)
        self.config_path.write_text(
            re.sub(
                r"\{ *path = [^}]*\}", lambda _: f'{{ path = "{next(paths)}" }}', self.config_path.read_text()
            )
        )
        stack.callback(self._control, "down")
        self._control("up", "--servers", len(devices))

    def run_workload(self, workload_path: Path, duration_s: float) -> tuple[str, float]:
        """Return the trace and the Unix time of its start."""
        run_command(
            self.program,
            "bench",
            "run",
            workload_path,
            f"--set=duration_s={duration_s}",
            "--cluster",
            self.config_path,
            "--output",
            self.directory / "out",
        )
        report = json.loads((self.directory / "out/report.json").read_text())
        return (self.directory / "out/trace.csv").read_text(), report["start_unix_us"] / 1e6

    def _control(self, action: str, *arguments: object) -> None:
        run_command(self.program, "cluster", action, "--dir", self.directory, *arguments)
