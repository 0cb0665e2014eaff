"""Faults on a local cluster. Each stays within the assumptions of docs/guarantees.md."""
import contextlib
import json
import mmap
import os
import re
import shutil
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from audit_interfaces import INTERFACE_NAMES, open_interface
from read_paths import find_mount_process

SERVER_COUNT = 5
_OPTIONS_BY_KIND = {"storage": "--server", "metadata": "--metadata", "etcd": "--etcd"}
_PROBE_PATTERN = re.compile(rb"audit-probe-(\d{12})")


class Cluster:
    def __init__(self, binary, directory):
        self.binary, self.directory = binary, directory

    def run_command(self, *arguments):
        environment = os.environ | {"FAIRFS_CONFIG": f"{self.directory}/cluster.toml"}
        result = subprocess.run(
            [self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=300, env=environment
        )
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} failed: {result.stdout[-2000:]}{result.stderr[-2000:]}")
        return result.stdout

    def start_daemons(self, *options):
        self.run_command("cluster", "up", "--dir", self.directory, *options)

    def kill_daemon(self, kind, index):
        self.run_command("cluster", "kill", "--dir", self.directory, _OPTIONS_BY_KIND[kind], index)

    def wait_until_healthy(self):
        time.sleep(0.6)  # For the status to include the last fault.
        return json.loads(self.run_command("status", "--json", "--wait", 120))

    @contextlib.contextmanager
    def pause_daemon(self, kind, index):
        pid = int((self.directory / "run" / f"{kind}-{index}.pid").read_text().split()[0])
        os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def get_disk_path(self, server):
        return self.directory / f"storage-{server}" / "disk-0"

    def drop_unflushed_writes(self, server):
        """Zero the unflushed ranges in the disk model's ControlBlock (src/disk/controlled_device.cc)."""
        path = self.get_disk_path(server)
        with open(f"{path}.control", "r+b") as control_file, path.open("r+b") as disk:
            control = control_file.read()
            first_unflushed, write_count = struct.unpack_from("QQ", control, 48)
            for number in range(first_unflushed, write_count):
                offset, length = struct.unpack_from("QQ", control, 64 + 16 * (number % 4096))
                os.pwrite(disk.fileno(), bytes(length), offset)
            os.pwrite(control_file.fileno(), struct.pack("Q", write_count), 48)
        return write_count - first_unflushed

    def list_written_ranges(self, server):
        ranges, end = [], 0
        with self.get_disk_path(server).open("rb") as disk, contextlib.suppress(OSError):  # ENXIO at the end.
            while True:
                begin = os.lseek(disk.fileno(), end, os.SEEK_DATA)
                end = os.lseek(disk.fileno(), begin, os.SEEK_HOLE)
                ranges.append((begin, end))
        return ranges

    def find_probes(self, server):
        with self.get_disk_path(server).open("rb") as disk:
            with mmap.mmap(disk.fileno(), 0, prot=mmap.PROT_READ) as data:
                return {
                    int(probe)
                    for begin, end in self.list_written_ranges(server)
                    for probe in _PROBE_PATTERN.findall(data, begin, end)
                }


class FaultInjector:
    def __init__(self, cluster, recorder):
        self._cluster, self._recorder, self._random = cluster, recorder, recorder.random
        self._leader_index = 0

    def inject_fault(self, name):
        status = self._cluster.wait_until_healthy()
        self._leader_index = [server["is_leader"] for server in status["metadata_servers"]].index(True)
        action, kind = FAULTS[name]
        index = self._random.randrange(SERVER_COUNT if kind == "storage" else 3)
        index = self._leader_index if kind == "metadata" else index
        with self._recorder.record_call(name, index=index) as call:
            action(self, kind, index, call)
            self._cluster.start_daemons()

    def _wait_for_outage(self):
        time.sleep(self._random.choice([0.1, 1, 1.5, 3]))  # Around the failure timeout of 1.4 s.

    def kill_daemon(self, kind, index, call):
        self._cluster.kill_daemon(kind, index)
        if kind == "storage":
            call["dropped_write_count"] = self._cluster.drop_unflushed_writes(index)
        self._wait_for_outage()

    def pause_daemon(self, kind, index, call):
        with self._cluster.pause_daemon(kind, index):
            self._wait_for_outage()
            time.sleep(1)

    def pause_mount(self, kind, index, call):
        pid = find_mount_process(self._cluster.directory / self._random.choice(INTERFACE_NAMES[1:]))
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(self._random.choice([1, 2.5, 4]))  # Around the lease of 2.2 s.
        finally:
            os.kill(pid, signal.SIGCONT)

    def kill_with_leader(self, kind, index, call):
        with self._cluster.pause_daemon("metadata", self._leader_index):
            self.kill_daemon(kind, index, call)

    def wipe_directory(self, kind, index, call):
        self._cluster.kill_daemon(kind, index)
        shutil.rmtree(path := self._cluster.directory / f"{kind}-{index}")
        path.mkdir()
        self._wait_for_outage()

    def restore_old_directory(self, kind, index, call):
        path, image = self._cluster.directory / f"{kind}-{index}", self._cluster.directory / "image"
        with self._cluster.pause_daemon(kind, index):
            time.sleep(0.1)
            subprocess.run(["cp", "--archive", path, image], check=True)
        self._cluster.wait_until_healthy()
        self._cluster.kill_daemon(kind, index)
        shutil.rmtree(path)
        image.rename(path)

    def corrupt_blocks(self, kind, index, call):
        """Damage a running server's disk behind its superblocks, then restart it and repair."""
        ranges = self._cluster.list_written_ranges(index)
        with self._cluster.get_disk_path(index).open("r+b", buffering=0) as disk:
            for begin, end in self._random.choices(ranges, [end - begin for begin, end in ranges], k=40):
                os.pwrite(
                    disk.fileno(),
                    self._random.randbytes(64),
                    max(8192, self._random.randrange(begin, end - 64)),
                )
        time.sleep(1)
        self._cluster.kill_daemon(kind, index)
        self._cluster.start_daemons()
        self._cluster.wait_until_healthy()
        call["fsck"] = self._cluster.run_command("fsck")

    def cut_all_power(self, kind, index, call):
        self._cluster.kill_daemon("storage", "all")
        call["dropped_write_count"] = sum(map(self._cluster.drop_unflushed_writes, range(SERVER_COUNT)))

    def count_copies(self, kind, index, call):
        """Kill a server, write, cut all power at the last acknowledgement, and search the disk files."""
        path = f"/probes-{self._recorder.allocate_id()}"
        interfaces = [open_interface(self._cluster.directory, name) for name in INTERFACE_NAMES]
        files = [
            interface.open(path, "r+" if number else "x+") for number, interface in enumerate(interfaces)
        ]
        probes = [self._recorder.allocate_id() for _ in range(24)]

        def write_probe(number):
            files[number % len(files)].write_at(number << 18, b"audit-probe-%012d" % probes[number] * 4)

        files[0].write_at(len(probes) << 18, b"x")  # The layout includes the server that is killed next.
        self._cluster.kill_daemon(kind, index)
        with ThreadPoolExecutor(len(probes)) as executor:
            list(executor.map(write_probe, range(len(probes))))
        self.cut_all_power(kind, index, call)
        found = [self._cluster.find_probes(server) for server in range(SERVER_COUNT)]
        call["servers_by_probe"] = {
            probe: [server for server in range(SERVER_COUNT) if probe in found[server]] for probe in probes
        }
        self._cluster.start_daemons()
        for file in files:
            file.close()

    def kill_all_of_kind(self, kind, index, call):
        self._cluster.kill_daemon(kind, "all")
        time.sleep(2)  # Longer than any lease.
        begin = time.monotonic()
        time.sleep(3)
        call["outage"] = [begin, time.monotonic()]


FAULTS = {
    f"{action.__name__}:{kind}": (action, kind)
    for action, kinds in [
        (FaultInjector.count_copies, ["storage"]),
        (FaultInjector.kill_daemon, _OPTIONS_BY_KIND),
        (FaultInjector.pause_daemon, _OPTIONS_BY_KIND),
        (FaultInjector.wipe_directory, _OPTIONS_BY_KIND),
        (FaultInjector.restore_old_directory, _OPTIONS_BY_KIND),
        (FaultInjector.pause_mount, ["mount"]),
        (FaultInjector.kill_with_leader, ["storage"]),
        (FaultInjector.corrupt_blocks, ["storage"]),
        (FaultInjector.cut_all_power, ["storage"]),
        (FaultInjector.kill_all_of_kind, ["metadata", "etcd"]),
    ]
    for kind in kinds
}
