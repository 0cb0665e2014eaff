"""A fairfs cluster with one storage server on each device."""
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

    def run_workload(self, workload_path: Path) -> str:
        """Return the trace."""
        run_command(
            self.program,
            "bench",
            "run",
            workload_path,
            "--cluster",
            self.config_path,
            "--output",
            self.directory / "out",
        )
        return (self.directory / "out/trace.csv").read_text()

    def _control(self, action: str, *arguments: object) -> None:
        run_command(self.program, "cluster", action, "--dir", self.directory, *arguments)
