"""Runs the daemons of a private cluster as child processes, from a cluster file that a test can edit."""
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BUILD_DIRECTORY = Path(os.environ["FAIRFS_BUILD"])
MIB = 1 << 20


def import_fairfs():
    """Import the Python package of $FAIRFS_SOURCE with the library of $FAIRFS_BUILD."""
    os.environ["FAIRFS_LIBRARY"] = str(BUILD_DIRECTORY / "lib/libfairfs.so")
    sys.path.insert(0, str(Path(os.environ["FAIRFS_SOURCE"]) / "python"))
    import fairfs

    return fairfs


def wait_until(condition, timeout_s=60):
    """Return the first true value of `condition`, or raise TimeoutError after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after timeout_s={timeout_s}")
        time.sleep(0.1)
    return value


class Cluster:
    def __init__(self, directory, binary=None, metadata_count=3):
        self.directory = Path(directory)
        self.binary = str(binary or BUILD_DIRECTORY / "bin/fairfs")
        self.config_path = self.directory / "cluster.toml"
        self.name = f"test-{random.getrandbits(32):08x}"
        self.network = f"127.{random.randint(2, 250)}.{random.randint(2, 250)}"
        self.etcd_hosts = [f"{self.network}.{index + 1}" for index in range(metadata_count)]
        self.metadata_hosts = list(self.etcd_hosts)
        self.servers = []
        self.processes = {}

    def add_server(self, disk_sizes_mib, rack=None, shard_count=None, model=None):
        index = len(self.servers)
        self.servers.append(
            {
                "host": f"{self.network}.{100 + index}",
                "rack": rack or f"rack-{index}",
                "disks": [],
                "shard_count": shard_count,
                "model": model,
                "created_disk_count": 0,
            }
        )
        for size_mib in disk_sizes_mib:
            self.add_disk(index, size_mib)
        return index

    def add_disk(self, server_index, size_mib):
        """Create a blank sparse file and append it to the server's `disks`."""
        server = self.servers[server_index]
        path = self.directory / f"server-{server_index}-disk-{server['created_disk_count']}"
        server["created_disk_count"] += 1
        with open(path, "wb") as file:
            file.truncate(size_mib * MIB)
        server["disks"].append(path)
        return path

    def write_config(self):
        lines = [f'name = "{self.name}"', "[security]", 'key_file = "cluster.key"']
        for index, host in enumerate(self.etcd_hosts):
            lines += [
                "[[etcd]]",
                f'client_address = "{host}:12379"',
                f'peer_address = "{host}:12380"',
                f'directory = "etcd-{index}"',
            ]
        for index, host in enumerate(self.metadata_hosts):
            lines += ["[[metadata]]", f'address = "{host}:17000"', f'directory = "metadata-{index}"']
        for server in self.servers:
            model = f", model = {server['model']}" if server["model"] else ""
            disks = ", ".join(f'{{ path = "{path}"{model} }}' for path in server["disks"])
            lines += [
                "[[storage]]",
                f'host = "{server["host"]}"',
                "port = 17100",
                f'rack = "{server["rack"]}"',
                f"disks = [{disks}]",
            ]
            if server["shard_count"]:
                lines.append(f"shard_count = {min(server['shard_count'], len(server['disks']))}")
        # A daemon that is starting must not read a truncated file.
        temporary_path = self.config_path.with_suffix(".new")
        temporary_path.write_text("\n".join(lines) + "\n")
        temporary_path.replace(self.config_path)

    def run(self, *arguments, check=True, timeout_s=120, binary=None):
        command = [str(binary or self.binary), "--config", str(self.config_path), *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        if check and result.returncode != 0:
            raise RuntimeError(
                f"{arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
            )
        return result

    def spawn(self, name, *arguments, binary=None):
        """Run a command in the background. Its output goes to `name`.log."""
        command = [str(binary or self.binary), "--config", str(self.config_path), *map(str, arguments)]
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
            )
        return self.processes[name]

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start(self, kind, index, *arguments, binary=None):
        return self.spawn(f"{kind}-{index}", "daemon", kind, "--index", index, *arguments, binary=binary)

    def stop(self, kind, index, signal_number=signal.SIGTERM):
        self.stop_process(f"{kind}-{index}", signal_number)

    def stop_process(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name, None)
        if process is None:
            return
        process.send_signal(signal_number)
        process.send_signal(signal.SIGCONT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def restart(self, kind, index, signal_number=signal.SIGTERM):
        self.stop(kind, index, signal_number)
        self.start(kind, index)

    def start_all(self, kind, *arguments):
        count = {
            "etcd": len(self.etcd_hosts),
            "metadata": len(self.metadata_hosts),
            "storage": len(self.servers),
        }
        for index in range(count[kind]):
            self.start(kind, index, *arguments)

    def stop_all(self, signal_number=signal.SIGTERM):
        for prefix in ("metadata-", "storage-", ""):
            for name in [name for name in self.processes if name.startswith(prefix)]:
                self.stop_process(name, signal_number if prefix else signal.SIGKILL)

    def bootstrap(self):
        self.write_config()
        self.run("key", "generate", self.directory / "cluster.key")
        self.start_all("etcd", "--bootstrap")
        self.start_all("metadata")
        self.start_all("storage")
        self.wait_until_healthy()

    def wait_until_healthy(self, timeout_s=60):
        self.run("status", "--wait", timeout_s, timeout_s=timeout_s + 60)

    def get_status(self):
        return json.loads(self.run("status", "--json", check=False).stdout)

    def find_disk(self, path):
        return next(disk for disk in reversed(self.get_status()["disks"]) if disk["path"] == str(path))

    def erase_metadata(self):
        """The first steps of "Restore the metadata": stop every daemon, and bootstrap an empty etcd."""
        self.stop_all()
        for index in range(len(self.etcd_hosts)):
            shutil.rmtree(self.directory / f"etcd-{index}")
            shutil.rmtree(self.directory / f"metadata-{index}")
        self.start_all("etcd", "--bootstrap")

    def put_files(self, prefix, file_count, size):
        """Store files of random bytes, and return their contents by path."""
        contents = {}
        local_directory = self.directory / prefix
        local_directory.mkdir()
        for index in range(file_count):
            contents[f"/{prefix}/{index}"] = os.urandom(size)
            (local_directory / str(index)).write_bytes(contents[f"/{prefix}/{index}"])
        self.run("put", "-r", local_directory, "/")
        shutil.rmtree(local_directory)
        return contents

    def compare_files(self, contents):
        """Return a description of each file that `fairfs get` does not return as in `contents`."""
        differences = []
        local_path = self.directory / "downloaded"
        for path, expected in contents.items():
            result = self.run("get", path, local_path, check=False)
            if result.returncode != 0:
                differences.append(f"{path}: {result.stderr.strip()}")
                continue
            actual = local_path.read_bytes()
            if actual != expected:
                offsets = [
                    offset
                    for offset in range(0, len(expected), 4096)
                    if actual[offset : offset + 4096] != expected[offset : offset + 4096]
                ]
                zero_count = sum(not any(actual[offset : offset + 4096]) for offset in offsets)
                differences.append(
                    f"{path}: size {len(actual)} of {len(expected)}, {len(offsets)} wrong 4 KiB "
                    f"blocks, of which {zero_count} are zeros, and no error"
                )
        return differences


@contextlib.contextmanager
def create_cluster(**options):
    directory = tempfile.mkdtemp(prefix="fairfs-test-")
    cluster = Cluster(directory, **options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        yield cluster
    finally:
        cluster.stop_all(signal.SIGKILL)
        if log_directory := os.environ.get("FAIRFS_TEST_LOGS"):
            os.makedirs(log_directory, exist_ok=True)
            for path in Path(directory).glob("*.log"):
                shutil.copy(path, log_directory)
        shutil.rmtree(directory, ignore_errors=True)
