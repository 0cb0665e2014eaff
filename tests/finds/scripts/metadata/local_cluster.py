"""A temporary local fairfs cluster. Uses $FAIRFS_BUILD and $FAIRFS_SOURCE."""
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

BUILD = Path(os.environ["FAIRFS_BUILD"])
SOURCE = Path(os.environ["FAIRFS_SOURCE"])
PROGRAM = str(BUILD / "bin" / "fairfs")
IS_CONTROL = "--control" in sys.argv

os.environ["FAIRFS_LIBRARY"] = str(BUILD / "lib" / "libfairfs.so")
os.environ["PYTHONPATH"] = os.pathsep.join([str(SOURCE / "python"), str(Path(__file__).resolve().parent)])
os.environ["PYTHONDONTWRITEBYTECODE"] = "1"
sys.dont_write_bytecode = True
sys.path.insert(0, str(SOURCE / "python"))


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Return whether `predicate` became true within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def enter_network_namespace():
    """Execute this script again in a private network namespace whose loopback device is up."""
    if os.environ.get("FAIRFS_TEST_NAMESPACE") != "1":
        os.environ["FAIRFS_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def block_group(gid, ports, pid=None):
    """Cut the processes with `gid` off from `ports`. Needs enter_network_namespace().

    Their packets are answered with a reset. With `pid`, packets to that process's connections are dropped
    too.
    """
    assert os.environ.get("FAIRFS_TEST_NAMESPACE") == "1"
    port_set = "{" + ", ".join(map(str, ports)) + "}"
    rules = [f"meta skgid {gid} tcp dport {port_set} reject with tcp reset;"]
    sockets = (
        subprocess.run(["ss", "-Htnp"], capture_output=True, text=True, check=True).stdout if pid else ""
    )
    for line in sockets.splitlines():
        if f"pid={pid}," in line:
            rules.append(f"tcp sport {port_set} tcp dport {line.split()[3].rsplit(':', 1)[1]} drop;")
    table = "table inet partition { chain output { type filter hook output priority 0; %s }; }" % " ".join(
        rules
    )
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


def unblock_group():
    subprocess.run(["nft", "delete", "table", "inet", "partition"], check=True)


class LocalCluster:
    def __init__(self, *options, server_count=3, disk_size="512MiB"):
        self._options = ["--servers", str(server_count), "--disk-size", disk_size, *options]
        self._mount_points = []

    def __enter__(self):
        self.directory = Path(tempfile.mkdtemp(prefix="fairfs-test-"))
        self.directory.chmod(0o755)
        self.config_path = self.directory / "cluster.toml"
        os.environ["FAIRFS_CONFIG"] = str(self.config_path)
        signal.signal(signal.SIGTERM, lambda *arguments: sys.exit(2))
        try:
            self.run_cluster_command("up", *self._options)
        except BaseException:
            self.__exit__()
            raise
        self.config = tomllib.loads(self.config_path.read_text())
        return self

    def __exit__(self, *exception):
        for mount_point in self._mount_points:
            self.run_command("umount", "--force", mount_point, check=False)
        self.run_cluster_command("kill", "--server", "all", check=False)
        self.run_cluster_command("down", check=False)
        if log_directory := os.environ.get("FAIRFS_TEST_LOGS"):
            shutil.copytree(self.directory / "logs", log_directory, dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, *arguments, check=True, timeout_s=120):
        command = [PROGRAM, *map(str, arguments)]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, 124, "", f"no result within {timeout_s} s")
        if check and result.returncode != 0:
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout}{result.stderr}")
        return result

    def run_cluster_command(self, command, *arguments, **options):
        return self.run_command("cluster", command, "--dir", self.directory, *arguments, **options)

    def add_mount(self, name, gid=None):
        mount_point = self.directory / name
        mount_point.mkdir()
        with open(self.directory / "logs" / f"{name}.log", "a") as log:
            process = subprocess.Popen(
                [PROGRAM, "mount", "--foreground", mount_point],
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=gid,
            )
        self._mount_points.append(mount_point)
        if not wait_until(lambda: os.path.ismount(mount_point), 20):
            raise RuntimeError(f"{mount_point} was not mounted within 20 s")
        return mount_point, process

    def list_metadata_ports(self):
        return [int(server["address"].rsplit(":", 1)[1]) for server in self.config["metadata"]]

    def get_pid(self, kind, index):
        return int((self.directory / "run" / f"{kind}-{index}.pid").read_text().split()[0])

    def get_status(self, timeout_s=30):
        output = self.run_command("status", "--json", check=False, timeout_s=timeout_s).stdout
        return json.loads(output) if output.startswith("{") else {"has_leader": False, "problems": [output]}

    def find_leader(self):
        servers = self.get_status().get("metadata_servers", [])
        return next((index for index, server in enumerate(servers) if server["is_leader"]), None)

    def read_log(self, kind, index):
        return (self.directory / "logs" / f"{kind}-{index}.log").read_text(errors="replace")
