"""Runs a cluster in private network and mount namespaces, with private DNS servers and MUNGE daemons.

Requires root. Importing scripts call enter_namespaces() first.
"""
import contextlib
import ctypes
import errno
import json
import os
import pickle
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

BUILD_DIRECTORY = Path(os.environ["FAIRFS_BUILD"])
SOURCE_DIRECTORY = Path(os.environ["FAIRFS_SOURCE"])
IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
MNT_DETACH = 2


def enter_namespaces():
    """Execute this script again in new network and mount namespaces, unless it is already in them."""
    if "FAIRFS_TEST_NAMESPACES" not in os.environ:
        os.environ["FAIRFS_TEST_NAMESPACES"] = "1"
        os.execvp(
            "unshare", ["unshare", "--net", "--mount", "--propagation", "private", sys.executable, *sys.argv]
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    sys.stdout.reconfigure(line_buffering=True)
    # The private copy of an inherited FUSE mount would keep its daemon running after the original is
    # unmounted.
    for line in reversed(Path("/proc/self/mounts").read_bytes().splitlines()):
        _, mount_point, file_system_type, *_ = line.split()
        if file_system_type == b"fuse.fairfs":
            ctypes.CDLL(None).umount2(mount_point, MNT_DETACH)


def wait_until(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition is still false after timeout_s={timeout_s}")
        time.sleep(0.05)
    return value


def get_outcome(function, *arguments):
    """Return the result of `function`, or the symbolic errno and the message of its OSError."""
    try:
        return function(*arguments)
    except OSError as error:
        return f"{errno.errorcode.get(error.errno)}: {error.strerror}"


def start_as(uid, function, groups=(), timeout_s=180):
    """Run `function` in a child process of `uid`. Return a function that waits for its outcome."""
    read_descriptor, write_descriptor = os.pipe()
    pid = os.fork()
    if pid == 0:
        try:
            signal.alarm(timeout_s)
            os.setgroups(list(groups))
            os.setresgid(uid, uid, uid)
            os.setresuid(uid, uid, uid)
            with open(write_descriptor, "wb") as output:
                pickle.dump(get_outcome(function), output)
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(0)
    os.close(write_descriptor)

    def wait_for_outcome():
        with open(read_descriptor, "rb") as pipe:
            data = pipe.read()
        _, status = os.waitpid(pid, 0)
        return pickle.loads(data) if data else f"no result (wait status {status})"

    return wait_for_outcome


class DnsServer:
    """Answers A queries from `records` after `delay_s`. While `is_silent`, it drops every query."""

    def __init__(self, address, records):
        self.records = records
        self.delay_s = 0
        self.is_silent = False
        self.query_count = 0
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, peer = self.socket.recvfrom(512)
            self.query_count += 1
            if self.is_silent:
                continue
            reply = self.build_reply(query)
            if self.delay_s:
                timer = threading.Timer(self.delay_s, self.socket.sendto, (reply, peer))
                timer.daemon = True
                timer.start()
            else:
                self.socket.sendto(reply, peer)

    def build_reply(self, query):
        labels, offset = [], 12
        while query[offset]:
            labels.append(query[offset + 1 : offset + 1 + query[offset]].decode())
            offset += 1 + query[offset]
        addresses = self.records.get(".".join(labels))
        answers = addresses if addresses and query[offset + 1 : offset + 3] == b"\0\1" else []
        header = query[:2] + struct.pack("!5H", 0x8580 if addresses else 0x8583, 1, len(answers), 0, 0)
        return (
            header
            + query[12 : offset + 5]
            + b"".join(
                struct.pack("!3HIH", 0xC00C, 1, 1, 3600, 4) + socket.inet_aton(address) for address in answers
            )
        )


class Cluster:
    """Three etcd members, three metadata servers and `server_count` storage servers, as child processes."""

    def __init__(self, directory, server_count=4, uses_host_names=False, disk_size_mib=512):
        self.directory = Path(directory)
        self.directory.chmod(0o755)
        self.program = self.directory / "fairfs"
        shutil.copy(BUILD_DIRECTORY / "bin/fairfs", self.program)
        self.config_path = self.directory / "cluster.toml"
        self.records = {f"meta{index}.test": [f"127.0.1.{index + 1}"] for index in range(3)}
        self.records |= {f"oss{index}.test": [f"127.0.2.{index + 1}"] for index in range(server_count)}
        hosts = [name if uses_host_names else addresses[0] for name, addresses in self.records.items()]
        self.metadata_hosts, self.storage_hosts = hosts[:3], hosts[3:]
        self.disk_size_mib = disk_size_mib
        self.processes = {}
        self.mount_points = []

    def import_fairfs(self):
        """Import a copy of the Python package and the library that every uid can read."""
        shutil.copy(BUILD_DIRECTORY / "lib/libfairfs.so", self.directory / "libfairfs.so")
        shutil.copytree(SOURCE_DIRECTORY / "python/fairfs", self.directory / "python/fairfs")
        sys.path.insert(0, str(self.directory / "python"))
        os.environ.update(
            FAIRFS_CONFIG=str(self.config_path), FAIRFS_LIBRARY=str(self.directory / "libfairfs.so")
        )
        import fairfs

        return fairfs

    def replace_system_file(self, path, text):
        """Bind a file with `text` over `path`, in this mount namespace only."""
        source = self.directory / ("system-" + Path(path).name)
        source.write_text(text)
        subprocess.run(["mount", "--bind", source, path], check=True)

    def start_dns_servers(self):
        """Return the two servers of a default resolv.conf, without options."""
        servers = [DnsServer(address, self.records) for address in ("127.0.0.53", "127.0.0.54")]
        self.replace_system_file("/etc/resolv.conf", "nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
        return servers

    def start_munged(self, name="munge", key_name="munge"):
        key_path = self.directory / f"{key_name}.key"
        if not key_path.exists():
            key_path.touch(0o600)
            key_path.write_bytes(os.urandom(32))
        program = shutil.which("munged", path=os.environ["PATH"] + ":/usr/sbin")
        options = [
            f"--{option}={self.directory}/{name}.{option}" for option in ("socket", "pid-file", "seed-file")
        ]
        (self.directory / f"{name}.pid-file").unlink(missing_ok=True)
        self.spawn(name, [program, "--foreground", "--force", f"--key-file={key_path}", *options])
        wait_until((self.directory / f"{name}.pid-file").exists)

    def write_config(self, path=None, munge_name="munge"):
        lines = [
            'name = "test"',
            "[security]",
            'key_file = "cluster.key"',
            f'munge_socket = "{munge_name}.socket"',
        ]
        for index, host in enumerate(self.metadata_hosts):
            lines += [
                "[[etcd]]",
                f'client_address = "{host}:2379"',
                f'peer_address = "{host}:2380"',
                f'directory = "etcd-{index}"',
            ]
        for index, host in enumerate(self.metadata_hosts):
            lines += ["[[metadata]]", f'address = "{host}:7000"', f'directory = "metadata-{index}"']
        for index, host in enumerate(self.storage_hosts):
            lines += [
                "[[storage]]",
                f'host = "{host}"',
                "port = 7100",
                f'disks = [{{ path = "disk-{index}", size = "{self.disk_size_mib}MiB", sparse = true }}]',
            ]
        (path or self.config_path).write_text("\n".join(lines) + "\n")

    def run(self, *arguments, check=True, timeout_s=120, prefix=(), **options):
        command = [*prefix, str(self.program), "--config", str(self.config_path), *map(str, arguments)]
        result = subprocess.run(
            command, capture_output=True, text=True, timeout=timeout_s, cwd="/", **options
        )
        if check and result.returncode != 0:
            raise RuntimeError(
                f"{arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
            )
        return result

    def spawn(self, name, command, **options):
        with open(self.directory / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                **options,
            )
        return self.processes[name]

    def start(self, kind, index, *arguments, prefix=(), config_path=None, **options):
        command = [
            *prefix,
            self.program,
            "--config",
            config_path or self.config_path,
            "daemon",
            kind,
            "--index",
            index,
        ]
        return self.spawn(f"{kind}-{index}", [*command, *arguments], **options)

    def kill_process(self, name):
        process = self.processes.pop(name)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def bootstrap(self, get_options=lambda kind, index: {}):
        self.write_config()
        self.run("key", "generate", self.directory / "cluster.key")
        for index in range(3):
            self.start("etcd", index, "--bootstrap", **get_options("etcd", index))
            self.start("metadata", index, **get_options("metadata", index))
        for index in range(len(self.storage_hosts)):
            self.start("storage", index, **get_options("storage", index))
        self.wait_until_healthy()

    def wait_until_healthy(self, timeout_s=60):
        self.run("status", "--wait", timeout_s, timeout_s=timeout_s + 60)

    def get_status(self):
        return json.loads(self.run("status", "--json", check=False).stdout)

    def find_leader_index(self):
        """Return the index of the metadata server whose log has the latest election."""
        elections = [
            (line.split("]")[0], index)
            for index in range(3)
            for line in self.read_log(f"metadata-{index}").splitlines()
            if "is the leader from" in line
        ]
        return max(elections)[1]

    def mount(self, name="mount", *options, **run_options):
        mount_point = self.directory / name
        mount_point.mkdir()
        self.run("mount", mount_point, *options, **run_options)
        self.mount_points.append(mount_point)
        return mount_point


@contextlib.contextmanager
def create_cluster(**options):
    directory = tempfile.mkdtemp(prefix="fairfs-test-")
    cluster = Cluster(directory, **options)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        yield cluster
    finally:
        for mount_point in reversed(cluster.mount_points):
            with contextlib.suppress(subprocess.TimeoutExpired):
                cluster.run("umount", "--force", mount_point, check=False, timeout_s=30)
        for name in list(cluster.processes):
            cluster.kill_process(name)
        if log_directory := os.environ.get("FAIRFS_TEST_LOGS"):
            os.makedirs(log_directory, exist_ok=True)
            for path in Path(directory).glob("*.log"):
                shutil.copy(path, log_directory)
        subprocess.run(["rm", "-rf", "--one-file-system", directory], check=False)
