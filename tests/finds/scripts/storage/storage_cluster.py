"""A local cluster whose daemons are child processes, and a disk with injectable I/O errors.

Requires $FAIRFS_BUILD (with bin/ and lib/) and $FAIRFS_SOURCE. FaultDisk also requires root, cc and
libfuse3-dev.
"""
import json
import mmap
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BUILD_DIRECTORY = Path(os.environ["FAIRFS_BUILD"])
PROGRAM = str(BUILD_DIRECTORY / "bin" / "fairfs")
os.environ.setdefault("FAIRFS_LIBRARY", str(BUILD_DIRECTORY / "lib" / "libfairfs.so"))
sys.path.insert(0, str(Path(os.environ["FAIRFS_SOURCE"]) / "python"))
sys.dont_write_bytecode = True
import fairfs  # noqa: E402

KIB, MIB = 1 << 10, 1 << 20
IS_CONTROL = "--control" in sys.argv
START_TIME = time.monotonic()


def exit_after_exception(*exception):
    """An unexpected exception exits with 2, because 1 means that the bug shows."""
    sys.__excepthook__(*exception)
    sys.stdout.flush()
    os._exit(2)


sys.excepthook = exit_after_exception


def log_event(text):
    print(f"[{time.monotonic() - START_TIME:6.1f} s] {text}", flush=True)


def make_data(seed, length):
    return random.Random(seed).randbytes(length)


def wait_until(predicate, timeout_s, interval_s=0.1):
    """Return True as soon as `predicate` is true, or False after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_s)
    return True


def find_all_offsets(path, pattern, end=256 * MIB):
    offsets = []
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents:
        while (offset := contents.find(pattern, offsets[-1] + 1 if offsets else 0, end)) >= 0:
            offsets.append(offset)
    return offsets


def overwrite_range(path, offset, data):
    with open(path, "r+b", buffering=0) as file:
        os.pwrite(file.fileno(), data, offset)
        os.fsync(file.fileno())


def check_file(client, path, expected):
    """Return None if `path` has the contents `expected`, or else a description of the difference."""
    try:
        with client.open(path) as file:
            actual = file.read_at(0, len(expected) + 1)
    except OSError as error:
        return f"{error}"
    if actual == expected:
        return None
    offset = next((index for index, pair in enumerate(zip(actual, expected)) if pair[0] != pair[1]), None)
    return f"read {len(actual)} of {len(expected)} bytes, first difference at offset {offset}"


class FaultDisk:
    """Serves `backing_path` through FUSE at `self.path`. See fault_disk.c."""

    _FIELD_OFFSETS = {"read_error": 0, "write_error": 16, "read_hang": 32, "write_hang": 48}

    def __init__(self, directory, backing_path):
        program = directory / "fault_disk"
        if not program.exists():
            flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
            subprocess.run(
                ["cc", "-O2", "-o", program, Path(__file__).with_name("fault_disk.c"), *flags], check=True
            )
        self._mount_point = Path(tempfile.mkdtemp(prefix="fault-", dir=directory))
        control_path = self._mount_point.with_suffix(".control")
        control_path.write_bytes(bytes(4096))
        with open(control_path, "r+b") as file:
            self._control = mmap.mmap(file.fileno(), 4096)
        self._process = subprocess.Popen(
            [program, backing_path, control_path, self._mount_point], stderr=subprocess.DEVNULL
        )
        self.path = self._mount_point / "disk"
        if not wait_until(self.path.exists, 10, 0.02):
            raise RuntimeError(f"{self._mount_point} was not mounted within 10 s")

    def set_fault(self, kind, begin=0, end=1 << 62):
        struct.pack_into("QQ", self._control, self._FIELD_OFFSETS[kind], begin, end)

    def clear_faults(self):
        self._control[:64] = bytes(64)

    def get_blocked_count(self):
        return struct.unpack_from("Q", self._control, 64)[0]

    def get_error_count(self):
        return struct.unpack_from("Q", self._control, 72)[0]

    def close(self):
        subprocess.run(["umount", "--lazy", self._mount_point], check=False)
        self._process.kill()
        self._process.wait()


class Cluster:
    """A daemon is a (kind, index) pair. Entering the context creates the cluster and starts no daemon."""

    def __init__(self, server_count, disk_size="256MiB", options=()):
        self.directory = Path(tempfile.mkdtemp(prefix="fairfs-storage-"))
        self.config_path = self.directory / "cluster.toml"
        self._options = ["--servers", str(server_count), "--disk-size", disk_size, *options]
        self.storage_daemons = [("storage", index) for index in range(server_count)]
        self.metadata_daemons = [(kind, index) for kind in ("etcd", "metadata") for index in range(3)]
        self.processes, self._fault_disks, self._mounts = {}, [], {}

    def __enter__(self):
        for arguments in (["up", *self._options], ["down"]):
            command = [PROGRAM, "cluster", *arguments, "--dir", self.directory]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return self

    def __exit__(self, *exception):
        for disk in self._fault_disks:
            disk.clear_faults()
        for mount_point, process in self._mounts.items():
            self.run_command("umount", "--force", mount_point, timeout_s=20)
            process.kill()
            process.wait()
        self.kill_daemons(*self.processes)
        for disk in self._fault_disks:
            disk.close()
        if os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.directory / "logs", os.environ["KEEP_LOGS"], dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_disk_path(self, server, slot=0):
        return self.directory / f"storage-{server}" / f"disk-{slot}"

    def edit_config(self, old_text, new_text):
        text = self.config_path.read_text()
        assert old_text in text, f"{old_text!r} is not in {self.config_path}"
        self.config_path.write_text(text.replace(old_text, new_text))

    def add_fault_disk(self, server, slot=0):
        """Route the disk through FUSE from the server's next start."""
        disk = FaultDisk(self.directory, self.get_disk_path(server, slot))
        self._fault_disks.append(disk)
        self.edit_config(f'"storage-{server}/disk-{slot}"', f'"{disk.path}"')
        return disk

    def add_mount(self, mount_point):
        mount_point.mkdir()
        with open(self.directory / "logs" / "mount.log", "a") as log:
            command = [PROGRAM, "mount", "--foreground", mount_point, "--config", self.config_path]
            self._mounts[mount_point] = subprocess.Popen(
                command, stdout=log, stderr=log, start_new_session=True
            )
        if not wait_until(lambda: os.path.ismount(mount_point), 20):
            raise RuntimeError(f"{mount_point} was not mounted within 20 s")

    def start_daemons(self, *daemons):
        for kind, index in daemons:
            if (kind, index) in self.processes and self.processes[kind, index].poll() is None:
                continue
            with open(self.directory / "logs" / f"{kind}-{index}.log", "a") as log:
                command = [PROGRAM, "daemon", kind, "--index", str(index), "--config", self.config_path]
                self.processes[kind, index] = subprocess.Popen(
                    command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                )

    def start_all(self):
        self.start_daemons(*self.metadata_daemons, *self.storage_daemons)
        self.require_healthy()

    def signal_daemons(self, signal_number, *daemons):
        for daemon in daemons:
            if daemon in self.processes:
                self.processes[daemon].send_signal(signal_number)

    def kill_daemons(self, *daemons, signal_number=signal.SIGKILL):
        self.signal_daemons(signal_number, *daemons)
        return [self.processes.pop(daemon).wait() for daemon in daemons if daemon in self.processes]

    def restart_server(self, server):
        self.kill_daemons(("storage", server))
        self.start_daemons(("storage", server))

    def run_command(self, *arguments, timeout_s=60):
        """Return the exit code and the output of a fairfs command."""
        command = [PROGRAM, *map(str, arguments), "--config", self.config_path]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
        except subprocess.TimeoutExpired:
            return 124, f"no result within {timeout_s} s"
        return result.returncode, (result.stdout + result.stderr).strip()

    def get_status(self):
        command = [PROGRAM, "status", "--json", "--config", self.config_path]
        output = subprocess.run(command, capture_output=True, text=True, timeout=60).stdout
        return json.loads(output) if output.startswith("{") else {"health": "unknown", "problems": [output]}

    def get_disk_id(self, server):
        return next(disk["id"] for disk in self.get_status()["disks"] if disk["server"] == server)

    def is_healthy(self):
        status = self.get_status()
        return status["health"] == "healthy" and status["groups"]["moving"] == 0

    def require_healthy(self, timeout_s=60):
        if not wait_until(self.is_healthy, timeout_s):
            raise RuntimeError(
                f"the cluster is not healthy after {timeout_s} s: {self.get_status()['problems']}"
            )

    def connect(self, timeout_s=20):
        return fairfs.Client(self.config_path, timeout_s=timeout_s)

    def read_log(self, kind, index):
        return (self.directory / "logs" / f"{kind}-{index}.log").read_text()
