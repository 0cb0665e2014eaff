"""A cluster whose daemons are child processes, from a cluster file that a test edits."""
import random
import shutil
import signal
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypedDict

from harness.cluster import DAEMON_KINDS, Cluster


class Server(TypedDict):
    host: str
    rack: str
    disks: list[Path]
    disk_options: str  # TOML keys after each disk's path, with a leading comma.
    shard_count: int | None


class ConfiguredCluster(Cluster):
    """Each host has an address of its own in `network`. Call add_server() and then bootstrap()."""

    # Added to the ports 2379 and 2380 (etcd), 7000 (metadata) and 7100 (storage).
    port_offset = 10_000

    def __init__(self, metadata_count: int = 3) -> None:
        super().__init__()
        self.name = f"test-{random.getrandbits(32):08x}"
        self.network = f"127.{random.randint(2, 250)}.{random.randint(2, 250)}"
        self.etcd_hosts = [f"{self.network}.{index + 1}" for index in range(metadata_count)]
        self.metadata_hosts = list(self.etcd_hosts)
        self.servers: list[Server] = []
        self.munge_name: str | None = None
        self._created_disk_counts: Counter[int] = Counter()

    def add_server(
        self,
        disk_sizes_mib: Iterable[int],
        rack: str | None = None,
        shard_count: int | None = None,
        model: str | None = None,
    ) -> int:
        """Append a storage server with blank disks to `servers`, and return its index."""
        index = len(self.servers)
        host, options = f"{self.network}.{100 + index}", f", model = {model}" if model else ""
        rack = rack or f"rack-{index}"
        self.servers.append(
            Server(host=host, rack=rack, disks=[], disk_options=options, shard_count=shard_count)
        )
        (self.directory / f"storage-{index}").mkdir(exist_ok=True)
        for size_mib in disk_sizes_mib:
            self.add_disk(index, size_mib)
        return index

    def add_sparse_server(
        self, host: str, disk_size: str, rack: str | None = None, options: str = ""
    ) -> None:
        """Append a storage server that creates its only disk itself. `options` are further disk options."""
        index = self.add_server([], rack)
        server = self.servers[index]
        server["host"], server["disks"] = host, [self.get_disk_path(index)]
        server["disk_options"] = f', size = "{disk_size}", sparse = true{options}'

    def add_disk(self, server_index: int, size_mib: int) -> Path:
        """Create a blank sparse file at a path that no disk has had, and add it to the server's disks."""
        self._created_disk_counts[server_index] += 1
        path = self.get_disk_path(server_index, self._created_disk_counts[server_index] - 1)
        with open(path, "wb") as file:
            file.truncate(size_mib << 20)
        self.servers[server_index]["disks"].append(path)
        return path

    def write_config(self, path: Path | None = None, munge_name: str | None = None) -> None:
        def format_address(host: str, port: int) -> str:
            host = f"[{host}]" if ":" in host else host
            return f'"{host}:{self.port_offset + port}"'

        lines = [f'name = "{self.name}"', "[security]", 'key_file = "cluster.key"']
        if munge_name := munge_name or self.munge_name:
            lines.append(f'munge_socket = "{munge_name}.socket"')
        for index, host in enumerate(self.etcd_hosts):
            lines += ["[[etcd]]", f"client_address = {format_address(host, 2379)}"]
            lines += [f"peer_address = {format_address(host, 2380)}", f'directory = "etcd-{index}"']
        for index, host in enumerate(self.metadata_hosts):
            lines += [
                "[[metadata]]",
                f"address = {format_address(host, 7000)}",
                f'directory = "metadata-{index}"',
            ]
        for server in self.servers:
            disks = ", ".join(f'{{ path = "{disk}"{server["disk_options"]} }}' for disk in server["disks"])
            lines += ["[[storage]]", f'host = "{server["host"]}"', f"port = {self.port_offset + 7100}"]
            lines += [f'rack = "{server["rack"]}"', f"disks = [{disks}]"]
            if server["shard_count"]:
                lines.append(f"shard_count = {min(server['shard_count'], len(server['disks']))}")
        # A daemon that is starting must not read a truncated file.
        temporary_path = self.config_path.with_suffix(".new")
        temporary_path.write_text("\n".join(lines) + "\n")
        temporary_path.replace(path or self.config_path)

    def bootstrap(self, **options: Any) -> None:
        """Create the file system, and wait until it is healthy. `options` are passed to Popen."""
        self.write_config()
        self.run("key", "generate", self.directory / "cluster.key")
        for kind in DAEMON_KINDS:
            self.start_all(kind, *(["--bootstrap"] if kind == "etcd" else []), **options)
        self.wait_until_healthy()

    def start_all(self, kind: str, *arguments: object, **options: Any) -> None:
        counts = {
            "etcd": len(self.etcd_hosts),
            "metadata": len(self.metadata_hosts),
            "storage": len(self.servers),
        }
        for index in range(counts[kind]):
            self.start_daemon(f"{kind}-{index}", *arguments, **options)

    def stop_all(self, signal_number: int = signal.SIGTERM) -> None:
        """Stop the metadata servers and then the storage servers, and kill all other processes."""
        for prefix in ("metadata-", "storage-", ""):
            for name in [name for name in self.processes if name.startswith(prefix)]:
                self.stop(name, signal_number if prefix else signal.SIGKILL)

    def erase_metadata(self) -> None:
        """The first steps of "Restore the metadata": stop every daemon, and bootstrap an empty etcd."""
        self.stop_all()
        for index in range(len(self.etcd_hosts)):
            shutil.rmtree(self.directory / f"etcd-{index}")
            shutil.rmtree(self.directory / f"metadata-{index}")
        self.start_all("etcd", "--bootstrap")

    def find_disk(self, path: Path) -> dict[str, Any]:
        """Return the status of the newest disk with `path`."""
        return dict(next(disk for disk in reversed(self.get_status()["disks"]) if disk["path"] == str(path)))
