"""Faults on a local cluster. Each stays within the assumptions of docs/guarantees.md."""
import contextlib
import mmap
import os
import re
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from audit_interfaces import INTERFACE_NAMES, open_interface
from read_paths import find_mount_process
from harness.disks import (
    _SUPERBLOCKS_SIZE,
    copy_directory,
    damage_last_write,
    drop_unflushed_writes,
    list_written_ranges,
    restore_image,
    save_image,
    set_slow_factor,
)
from harness.local_cluster import _OPTIONS_BY_KIND

SERVER_COUNT = 5
_PROBE_PATTERN = re.compile(rb"audit-probe-(\d{12})")
# Each mount runs with a gid of its own, by which the firewall recognizes its packets.
_GIDS_BY_MOUNT = {name: 61000 + index for index, name in enumerate(INTERFACE_NAMES[1:])}


@contextlib.contextmanager
def drop_packets(match):
    rules = f"table inet audit {{ chain output {{ type filter hook output priority 0; {match} drop; }}; }}"
    subprocess.run(["nft", rules], check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table inet audit"], check=True)


def start_mount(cluster, name, has_own_gid):
    cluster.mount(name, group=_GIDS_BY_MOUNT[name] if has_own_gid else None)


def get_port(cluster, kind, index):
    entry = cluster.load_config()[kind][index]
    return entry["port"] if kind == "storage" else entry["address"].rpartition(":")[2]


def accept_disk_loss(cluster):
    """Repeat the command until every group is served. It is refused while disks are starting."""
    deadline = time.monotonic() + 60
    while cluster.get_status().get("groups", {}).get("unavailable") != 0:
        assert time.monotonic() < deadline, f"accept-loss has no effect after 60 s: {cluster.get_status()}"
        time.sleep(2)  # Longer than the failure timeout, so that each running disk is up.
        cluster.run("disk", "accept-loss", check=False)


def wait_for_recovery(cluster):
    time.sleep(0.6)  # For the status to include the last fault.
    return cluster.wait_until_healthy(120)


def find_probes(cluster, server):
    with cluster.get_disk_path(server).open("rb") as disk:
        with mmap.mmap(disk.fileno(), 0, prot=mmap.PROT_READ) as data:
            return {
                int(probe)
                for begin, end in list_written_ranges(cluster, server)
                for probe in _PROBE_PATTERN.findall(data, begin, end)
            }


class FaultInjector:
    def __init__(self, cluster, recorder):
        self._cluster, self._recorder, self._random = cluster, recorder, recorder.random
        self._leader_index = 0

    def inject_fault(self, name):
        status = wait_for_recovery(self._cluster)
        self._leader_index = [server["is_leader"] for server in status["metadata_servers"]].index(True)
        action, kind = FAULTS[name]
        index = self._random.randrange(SERVER_COUNT if kind == "storage" else 3)
        index = self._leader_index if kind == "metadata" else index
        with self._recorder.record_call(name, index=index) as call:
            action(self, kind, index, call)
            self._cluster.control("up")

    def _wait_for_outage(self):
        time.sleep(self._random.choice([0.1, 1, 1.5, 3]))  # Around the failure timeout of 1.4 s.

    def kill_daemon(self, kind, index, call):
        self._cluster.kill(f"{kind}-{index}")
        if kind == "storage":
            call["dropped_write_count"] = drop_unflushed_writes(self._cluster, index)
        self._wait_for_outage()

    def pause_daemon(self, kind, index, call):
        with self._cluster.pause(f"{kind}-{index}"):
            self._wait_for_outage()
            time.sleep(1)

    def pause_mount(self, kind, index, call):
        pid = find_mount_process(self._cluster.directory / self._random.choice(INTERFACE_NAMES[1:]))
        os.kill(pid, signal.SIGSTOP)
        try:
            time.sleep(self._random.choice([1, 2.5, 4]))  # Around the lease of 2.2 s.
        finally:
            os.kill(pid, signal.SIGCONT)

    def partition_mount(self, kind, index, call):
        with drop_packets(f"meta skgid {self._random.choice(list(_GIDS_BY_MOUNT.values()))}"):
            time.sleep(self._random.choice([1, 2.5, 4]))  # Around the lease of 2.2 s.

    def expire_sessions(self, kind, index, call):
        with drop_packets(f"meta skgid {{ {', '.join(map(str, _GIDS_BY_MOUNT.values()))} }}"):
            time.sleep(23.8)  # The sessions expire after 20 s, and a renewal fails. The next is yet to start.
        time.sleep(5)

    def block_port(self, kind, index, call):
        """The daemon keeps its outgoing connections."""
        with drop_packets(f"tcp dport {get_port(self._cluster, kind, index)}"):
            self._wait_for_outage()
            time.sleep(1)

    def kill_with_leader(self, kind, index, call):
        with self._cluster.pause(f"metadata-{self._leader_index}"):
            self.kill_daemon(kind, index, call)

    def wipe_directory(self, kind, index, call):
        self._cluster.kill(f"{kind}-{index}")
        shutil.rmtree(path := self._cluster.directory / f"{kind}-{index}")
        path.mkdir()
        self._wait_for_outage()

    def restore_old_directory(self, kind, index, call):
        save_image(self._cluster, f"{kind}-{index}", "image")
        wait_for_recovery(self._cluster)
        self._cluster.kill(f"{kind}-{index}")
        restore_image(self._cluster, f"{kind}-{index}", "image")

    def corrupt_blocks(self, kind, index, call):
        """Damage a running server's disk behind its superblocks, then restart it and repair."""
        ranges = list_written_ranges(self._cluster, index)
        with self._cluster.get_disk_path(index).open("r+b", buffering=0) as disk:
            for begin, end in self._random.choices(ranges, [end - begin for begin, end in ranges], k=40):
                os.pwrite(
                    disk.fileno(),
                    self._random.randbytes(64),
                    max(_SUPERBLOCKS_SIZE, self._random.randrange(begin, end - 64)),
                )
        time.sleep(1)
        self._cluster.kill(f"{kind}-{index}")
        self._cluster.control("up")
        wait_for_recovery(self._cluster)
        call["fsck"] = self._cluster.run("fsck").stdout

    def cut_all_power(self, kind, index, call):
        self._cluster.control("kill", "--server", "all")
        call["dropped_write_count"] = sum(
            drop_unflushed_writes(self._cluster, server) for server in range(SERVER_COUNT)
        )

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
        self._cluster.kill(f"{kind}-{index}")
        with ThreadPoolExecutor(len(probes)) as executor:
            list(executor.map(write_probe, range(len(probes))))
        self.cut_all_power(kind, index, call)
        found = [find_probes(self._cluster, server) for server in range(SERVER_COUNT)]
        call["servers_by_probe"] = {
            probe: [server for server in range(SERVER_COUNT) if probe in found[server]] for probe in probes
        }
        self._cluster.control("up")
        for file in files:
            file.close()

    def _start_staggered(self, call, dead_server=None):
        """Start the daemons in a random order. Two start late, and one storage server restarts again."""
        daemons = [(kind, index) for kind in ("etcd", "metadata") for index in range(3)]
        daemons += [("storage", server) for server in range(SERVER_COUNT) if server != dead_server]
        self._random.shuffle(daemons)
        call.setdefault("start_orders", []).append(daemons)
        with ThreadPoolExecutor(len(daemons)) as executor:
            starts = []
            for position, daemon in enumerate(daemons):
                if position >= len(daemons) - 2:
                    self._wait_for_outage()
                # The last start does not wait, so the following kill can interrupt the merges.
                options = ["--no-wait"] if position == len(daemons) - 1 else []
                starts.append(
                    executor.submit(self._cluster.control_daemon, "restart", "%s-%s" % daemon, *options)
                )
            for start in starts:
                start.result()
        time.sleep(self._random.random())
        server = self._random.choice([index for kind, index in daemons if kind == "storage"])
        self._cluster.kill(f"storage-{server}")
        drop_unflushed_writes(self._cluster, server)
        self._cluster.control_daemon("restart", f"storage-{server}")

    def _damage_during_outage(self, index, call, prepare):
        """Run `prepare`, cut all power, and give one disk its earlier image or a damaged tail."""
        call["damage"] = self._random.choice(["old image", "tail"])
        if call["damage"] == "old image":
            save_image(self._cluster, f"storage-{index}", "image")
        prepare()
        self.cut_all_power("storage", index, call)
        if call["damage"] == "old image":
            restore_image(self._cluster, f"storage-{index}", "image")
        else:
            damage_last_write(self._cluster, index, self._random)
        self._start_staggered(call)

    def _choose_other_server(self, index):
        return self._random.choice([server for server in range(SERVER_COUNT) if server != index])

    def damage_during_load(self, kind, index, call):
        self._damage_during_outage(index, call, self._wait_for_outage)

    def damage_during_repair(self, kind, index, call):
        def start_repair():
            call["failed_server"] = self._choose_other_server(index)
            self._cluster.kill(f"{kind}-{call['failed_server']}")
            time.sleep(self._random.uniform(1.4, 2.2))

        self._damage_during_outage(index, call, start_repair)

    def damage_during_moves(self, kind, index, call):
        """A slow disk makes the leader move unwritten stripe units."""
        slow_server = self._random.choice([index, self._choose_other_server(index)])
        set_slow_factor(self._cluster, slow_server, 10)
        time.sleep(2)

        def wait_for_moves():
            self._wait_for_outage()
            set_slow_factor(self._cluster, slow_server, 1)

        self._damage_during_outage(index, call, wait_for_moves)
        set_slow_factor(self._cluster, slow_server, 1)  # An image includes the factor.

    def damage_during_drain(self, kind, index, call):
        server = self._random.choice([index, self._choose_other_server(index)])

        def drain_briefly():
            self._cluster.start_command("drain", "disk", "drain", "--server", server)
            time.sleep(self._random.uniform(0.1, 0.3))
            self._cluster.kill("drain")
            self._cluster.run("disk", "keep", "--server", server)

        self._damage_during_outage(index, call, drain_briefly)

    def restore_forked_directory(self, kind, index, call):
        """Run a daemon on an old image, then give it its original directory during a power loss."""
        save_image(self._cluster, f"{kind}-{index}", "image")
        self._wait_for_outage()
        self._cluster.kill(f"{kind}-{index}")
        copy_directory(self._cluster, f"{kind}-{index}", "fork")
        restore_image(self._cluster, f"{kind}-{index}", "image")
        self._cluster.control("up")
        wait_for_recovery(self._cluster)
        self.cut_all_power(kind, index, call)
        restore_image(self._cluster, f"{kind}-{index}", "fork")
        self._start_staggered(call)

    def restore_during_outage(self, kind, index, call):
        save_image(self._cluster, f"{kind}-{index}", "image")
        self._wait_for_outage()
        self.cut_all_power(kind, index, call)
        restore_image(self._cluster, f"{kind}-{index}", "image")
        self._start_staggered(call)

    def wipe_during_outage(self, kind, index, call):
        self.cut_all_power(kind, index, call)
        self.wipe_directory(kind, index, call)
        self._start_staggered(call)

    def accept_dead_server(self, kind, index, call):
        """One server misses the restart after a power loss, is given up, and returns with its old data."""
        self.cut_all_power(kind, index, call)
        self._start_staggered(call, dead_server=index)
        accept_disk_loss(self._cluster)
        time.sleep(self._random.random())
        self.cut_all_power(kind, index, call)
        self._start_staggered(call)

    def restart_in_turn(self, kind, index, call):
        """Restart daemons one after another, without waiting for repairs."""
        for _ in range(6):
            index = self._random.randrange(SERVER_COUNT if kind == "storage" else 3)
            self._cluster.kill(f"{kind}-{index}")
            if kind == "storage":
                drop_unflushed_writes(self._cluster, index)
            time.sleep(self._random.choice([0, 0, 1.5]))
            self._cluster.control_daemon("restart", f"{kind}-{index}")
            time.sleep(self._random.uniform(0, 0.5))

    def kill_all_of_kind(self, kind, index, call):
        self._cluster.control_daemon("kill", f"{kind}-all")
        time.sleep(2)  # Longer than any lease.
        begin = time.monotonic()
        time.sleep(3)
        call["outage"] = [begin, time.monotonic()]


def _name_faults(*actions):
    return {f"{action.__name__}:{kind}": (action, kind) for action, kinds in actions for kind in kinds}


SINGLE_FAULTS = _name_faults(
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
)
# Each takes 10 to 40 s.
COMPOUND_FAULTS = _name_faults(
    (FaultInjector.damage_during_load, ["storage"]),
    (FaultInjector.damage_during_repair, ["storage"]),
    (FaultInjector.damage_during_moves, ["storage"]),
    (FaultInjector.damage_during_drain, ["storage"]),
    (FaultInjector.accept_dead_server, ["storage"]),
    (FaultInjector.restore_forked_directory, _OPTIONS_BY_KIND),
    (FaultInjector.restore_during_outage, ["metadata", "etcd"]),
    (FaultInjector.wipe_during_outage, ["metadata", "etcd"]),
    (FaultInjector.restart_in_turn, _OPTIONS_BY_KIND),
)
# These need root.
NETWORK_FAULTS = _name_faults(
    (FaultInjector.partition_mount, ["mount"]),
    (FaultInjector.block_port, ["storage", "metadata"]),
    (FaultInjector.expire_sessions, ["mount"]),
)
FAULTS = SINGLE_FAULTS | COMPOUND_FAULTS | NETWORK_FAULTS
