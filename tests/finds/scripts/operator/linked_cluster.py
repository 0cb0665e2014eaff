"""A cluster in network namespaces, with limited links and the documented restore procedure."""
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.files import check_file
from harness.namespace_cluster import NamespaceCluster
from harness.script import log_event

MANUAL_MIGRATION = "[migration]\nautomatic = false\n"


class LinkedCluster(NamespaceCluster):
    def __init__(self, server_count: int, disk_sizes_mib: Sequence[int] = (256,), extra_config: str = ""):
        super().__init__(server_count, client_count=2, uses_tmpfs=True, mtu=9000)
        self.servers.clear()
        self.extra_config = extra_config
        self.backup_path = self.directory / "backup"
        for _ in range(server_count):
            index = self.add_server(disk_sizes_mib)
            self.servers[index]["host"] = self.addresses[f"storage-{index}"]

    def write_config(self, path: Path | None = None, munge_name: str | None = None) -> None:
        draft_path = self.directory / "draft.toml"
        super().write_config(draft_path, munge_name)
        draft_path.write_text(draft_path.read_text() + self.extra_config)
        draft_path.replace(path or self.config_path)

    def limit_link(self, node: str, mbit_s: float) -> None:
        options = ["root", "tbf", "rate", f"{mbit_s}mbit", "burst", "128k", "latency", "50ms"]
        subprocess.run(["tc", "qdisc", "replace", "dev", f"v{node}", *options], check=True)
        command = self.build_command(node, "tc", "qdisc", "replace", "dev", "eth0", *options)
        subprocess.run(command, check=True)

    def log_command(self, *arguments: object) -> tuple[int, str]:
        exit_status, output = self.try_run(*arguments, timeout_s=90)
        log_event(f"fairfs {' '.join(map(str, arguments))}: exit status {exit_status}\n{output[-1800:]}")
        return exit_status, output

    def restore_metadata(self) -> None:
        self.erase_metadata()
        self.run("metadata", "restore", self.backup_path)
        self.start_all("metadata")
        self.start_all("storage")
        assert self.log_command("metadata", "attach")[0] == 0

    def write_files(self, contents: dict[str, bytes]) -> None:
        with self.connect_client(timeout_s=60) as client:
            for path, data in contents.items():
                with client.open(path, "w") as file:
                    file.write_at(0, data)

    def check_contents(self, path: str, expected: bytes) -> None:
        with self.connect_client(timeout_s=20) as client:
            difference = check_file(client, path, expected)
        assert not difference, difference
