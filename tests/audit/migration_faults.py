"""A cluster with flash and hard disks in network namespaces, and faults within docs/guarantees.md."""
import contextlib
import fcntl
import os
import signal
import time

from harness.disks import drop_unflushed_writes, list_written_ranges, restore_image, save_image
from harness.namespace_cluster import NamespaceCluster
from harness.namespaces import abort_mount
from harness.waiting import poll_until, wait_until

CODES = ["4+2", "2+2", "3+2", "1+2"]
MOUNT_NODES, LIBRARY_NODE, KILLED_NODE = ["c0", "c1"], "c2", "c3"
RECOVERY_TIMEOUT_S = 150
MODELLED_CLIENT_COUNT = 5
_HARD_DISK_OPTIONS = "model = { bandwidth_mib_s = 128, seek_ms = 4.5, flush_ms = 1 }"
_FLASH_OPTIONS = 'pool = "flash", model = { bandwidth_mib_s = 3000, seek_ms = 0.02, flush_ms = 0.5 }'


class TieredCluster(NamespaceCluster):
    """Slot 0 of each server is a hard disk. Slot 1 is a flash drive, unless `flash_mib` is 0."""

    def __init__(self, server_count, hard_disk_mib, flash_mib, uses_tmpfs):
        super().__init__(server_count, client_count=4, uses_tmpfs=uses_tmpfs, mtu=9000)
        self.slots = [0, 1] if flash_mib else [0]
        self._disk_options = [
            f'size = "{hard_disk_mib}MiB", sparse = true, {_HARD_DISK_OPTIONS}',
            f'size = "{flash_mib}MiB", sparse = true, {_FLASH_OPTIONS}',
        ]
        for index, server in enumerate(self.servers):
            server["disks"] = [self.get_disk_path(index, slot) for slot in self.slots]
            server["disk_options"] = ""

    def write_config(self, path=None, munge_name=None):
        super().write_config(path, munge_name)
        for slot in self.slots:
            self.edit_config(f'/disk-{slot}"', f'/disk-{slot}", {self._disk_options[slot]}')
        self.edit_config("[security]", "[migration]\ncold_age_s = 1\n[security]")

    def cut_power(self, *names):
        """Kill the daemons `names`, and return the count of the unflushed writes that their disks lose."""
        self.kill(*names)
        dropped_count = 0
        for server in (int(name.split("-")[1]) for name in names if name.startswith("storage-")):
            for slot in self.slots:
                path = self.get_disk_path(server, slot)
                if os.path.exists(f"{path}.control"):
                    with path.open("rb") as disk:
                        fcntl.flock(disk, fcntl.LOCK_EX)  # Pending io_uring requests keep the server's lock.
                        dropped_count += drop_unflushed_writes(self, server, slot)
        return dropped_count

    def destroy_disks(self, names, slots):
        """Kill the storage servers `names`, and leave blank disks in `slots`."""
        self.cut_power(*names)
        for name in names:
            for path in (self.get_disk_path(int(name.split("-")[1]), slot) for slot in slots):
                path.unlink()
                path.with_suffix(".control").unlink()

    def replace_servers(self, names):
        """Start all daemons, and give up the groups that only the destroyed disks of `names` held."""
        self.start_daemons(*self.daemon_nodes)

        def accept_loss():
            time.sleep(2)  # Longer than the failure timeout, so that each running disk is up.
            for name in names:
                self.try_run("disk", "accept-loss", "--server", name.split("-")[1])
            return self.get_status().get("groups", {}).get("unavailable") == 0

        assert poll_until(accept_loss, 60), f"accept-loss has no effect: {self.get_status()['problems']}"


class FaultInjector:
    """Each fault ends with all daemons started. Only one that destroys data first waits for health."""

    def __init__(self, cluster, recorder, start_interruptible_client):
        self._cluster, self._recorder, self._random = cluster, recorder, recorder.random
        self._start_interruptible_client = start_interruptible_client

    def inject_fault(self, name):
        if name in DESTRUCTIVE_FAULTS:
            time.sleep(2)  # For the status to include the last fault.
            with self._recorder.record_call("wait_until_healthy"):
                self._cluster.wait_until_healthy(RECOVERY_TIMEOUT_S)
        with self._recorder.record_call(name) as call:
            getattr(self, name)(call)
            self._check_processes()
            self._cluster.start_daemons(*self._cluster.daemon_nodes)
        time.sleep(self._random.uniform(1, 4))

    def _check_processes(self):
        for name, process in self._cluster.processes.items():
            assert process.poll() is None, f"{name} has exited by itself with status {process.returncode}"

    def _wait_for_outage(self):
        time.sleep(self._random.choice([0.1, 1, 1.5, 3, 5]))  # Around the failure timeout of 1.4 s.

    def _choose_servers(self, call, count=1):
        call["nodes"] = self._random.sample(self._cluster.storage_nodes, count)
        return call["nodes"]

    def _choose_etcd_member(self, call):
        call["nodes"] = [self._random.choice(self._cluster.etcd_nodes)]
        return call["nodes"]

    def _choose_leader(self, call):
        call["nodes"] = [self._cluster.find_leader()]
        return call["nodes"]

    def _cut_power(self, call, names):
        call["dropped_write_count"] = self._cluster.cut_power(*names)
        self._wait_for_outage()

    def _pause(self, names):
        with self._cluster.pause(*names):
            self._wait_for_outage()

    def _cut_links(self, call, sources, destinations):
        call["action"] = self._random.choice(["drop", "drop", "reset", "lossy"])
        call["is_two_way"] = self._random.random() < 0.7
        self._cluster.cut_links(sources, destinations, call["action"], call["is_two_way"])
        self._wait_for_outage()
        self._cluster.restore_links()

    def kill_storage(self, call):
        self._cut_power(call, self._choose_servers(call))

    def kill_storage_beyond_repair_delay(self, call):
        self._cut_power(call, self._choose_servers(call))
        time.sleep(17)

    def kill_two_storage_servers(self, call):
        self._cut_power(call, self._choose_servers(call, 2))

    def kill_leader(self, call):
        self._cut_power(call, self._choose_leader(call))

    def kill_etcd(self, call):
        self._cut_power(call, self._choose_etcd_member(call))

    def kill_storage_and_leader(self, call):
        self._cut_power(call, self._choose_leader(call) + self._choose_servers(call))

    def cut_storage_power(self, call):
        self._cut_power(call, self._cluster.storage_nodes)

    def cut_all_power(self, call):
        self._cut_power(call, self._cluster.daemon_nodes)
        for name in self._random.sample(self._cluster.daemon_nodes, len(self._cluster.daemon_nodes)):
            self._cluster.start_daemon(name)
            time.sleep(self._random.uniform(0, 0.4))

    def terminate_storage(self, call):
        self._cluster.restart(*self._choose_servers(call))

    def pause_storage(self, call):
        self._pause(self._choose_servers(call))

    def pause_leader(self, call):
        self._pause(self._choose_leader(call))

    def pause_etcd(self, call):
        self._pause(self._choose_etcd_member(call))

    def pause_mount(self, call):
        self._pause([self._random.choice(MOUNT_NODES)])

    def pause_library_clients(self, call):
        names = [name for name in self._cluster.processes if name.endswith("-library")]
        self._pause(self._random.sample(names, len(names) // 2))

    def partition_storage(self, call):
        self._cut_links(call, self._choose_servers(call), self._cluster.nodes)

    def partition_two_storage_servers(self, call):
        first, second = self._choose_servers(call, 2)
        self._cut_links(call, [first], [second])

    def partition_storage_from_metadata(self, call):
        self._cut_links(call, self._choose_servers(call), self._cluster.metadata_nodes)

    def partition_leader(self, call):
        self._cut_links(call, self._choose_leader(call), self._cluster.nodes)

    def partition_etcd(self, call):
        self._cut_links(call, self._choose_etcd_member(call), self._cluster.nodes)

    def partition_client(self, call):
        call["client"] = self._random.choice([*MOUNT_NODES, LIBRARY_NODE])
        targets = [self._cluster.nodes, self._cluster.metadata_nodes, self._choose_servers(call)]
        self._cut_links(call, [call["client"]], self._random.choice(targets))

    def expire_sessions(self, call):
        """Ends locks and open removed files, so it needs workloads without them."""
        call["client"] = self._random.choice([*MOUNT_NODES, LIBRARY_NODE])
        with self._cluster.partition(call["client"]):
            time.sleep(24)

    def kill_library_client(self, call):
        self._cluster.kill("interruptible-library")
        self._start_interruptible_client("library")

    def kill_mount(self, call):
        self._cluster.send_signal(signal.SIGKILL, f"interruptible-{KILLED_NODE}")
        self._cluster.kill(KILLED_NODE)
        abort_mount(self._cluster.directory / KILLED_NODE)
        self._cluster.kill(f"interruptible-{KILLED_NODE}")
        self._cluster.start_mount(KILLED_NODE)
        self._start_interruptible_client(KILLED_NODE)

    def change_code(self, call):
        call["code"] = self._random.choice(CODES)
        call["result"] = self._cluster.try_run("pool", "set", "capacity", "--code", call["code"])

    def wipe_storage(self, call):
        self._cluster.destroy_disks(self._choose_servers(call), self._cluster.slots)
        self._wait_for_outage()

    def wipe_one_disk(self, call):
        call["slot"] = self._random.choice(self._cluster.slots)
        self._cluster.destroy_disks(self._choose_servers(call), [call["slot"]])

    def corrupt_blocks(self, call):
        """Damage 40 blocks of one disk behind its superblocks, restart its server, and repair them."""
        server = int(self._choose_servers(call)[0].split("-")[1])
        slot = call["slot"] = self._random.choice(self._cluster.slots)
        ranges = list_written_ranges(self._cluster, server, slot)
        with self._cluster.get_disk_path(server, slot).open("r+b", buffering=0) as disk:
            for begin, end in self._random.choices(ranges, [end - begin for begin, end in ranges], k=40):
                offset = max(8192, self._random.randrange(begin, end - 64))
                os.pwrite(disk.fileno(), self._random.randbytes(64), offset)
        time.sleep(2)
        self._cluster.restart(*call["nodes"], signal.SIGKILL)
        time.sleep(2)
        self._cluster.wait_until_healthy(RECOVERY_TIMEOUT_S)
        call["fsck"] = self._cluster.run("fsck").stdout

    def drain_server(self, call):
        self._cluster.run("disk", "drain", "--server", self._choose_servers(call)[0].split("-")[1])
        self._cluster.destroy_disks(call["nodes"], self._cluster.slots)

    def remount(self, call):
        call["result"] = self._cluster.try_run("remount", self._cluster.directory / MOUNT_NODES[0])

    @contextlib.contextmanager
    def _migrate_everything(self):
        """The modelled clients only read during the `with` statement."""
        directory = self._cluster.directory
        (directory / "read-only").touch()
        try:
            wait_until(lambda: len(list(directory.glob("read-only-*"))) == MODELLED_CLIENT_COUNT, 60)
            self._cluster.run("migrate", "/")
            yield
        finally:
            (directory / "read-only").unlink()

    def destroy_two_servers(self, call):
        self._cluster.destroy_disks(self._choose_servers(call, 2), self._cluster.slots)
        self._wait_for_outage()
        self._cluster.replace_servers(call["nodes"])

    def destroy_all_flash(self, call):
        self._cluster.destroy_disks(self._cluster.storage_nodes, self._cluster.slots[1:])
        self._cluster.replace_servers(self._cluster.storage_nodes)

    def migrate_and_destroy_two_servers(self, call):
        with self._migrate_everything():
            self.destroy_two_servers(call)

    def migrate_and_destroy_all_flash(self, call):
        with self._migrate_everything():
            self.destroy_all_flash(call)

    def restore_old_storage_image(self, call):
        (name,) = self._choose_servers(call)
        save_image(self._cluster, name, "image")
        time.sleep(3)
        self._cluster.wait_until_healthy(RECOVERY_TIMEOUT_S)
        self._cluster.cut_power(name)
        restore_image(self._cluster, name, "image")

    def wipe_leader(self, call):
        self._cluster.wipe(*self._choose_leader(call))

    def wipe_etcd(self, call):
        self._cluster.wipe(*self._choose_etcd_member(call))


# These lose the data that has not migrated. Besides `archive`, the first two need the workload
# `migrated_overwrites` alone, and the others `modelled` alone.
MULTIPLE_LOSSES = ["destroy_two_servers", "destroy_all_flash"]
MULTIPLE_LOSSES += [f"migrate_and_{name}" for name in MULTIPLE_LOSSES]
DESTRUCTIVE_FAULTS = ["wipe_storage", "wipe_one_disk", "restore_old_storage_image", "corrupt_blocks"]
DESTRUCTIVE_FAULTS += ["drain_server", "wipe_leader", "wipe_etcd", *MULTIPLE_LOSSES]
OPTIONAL_FAULTS = ["expire_sessions", *MULTIPLE_LOSSES]
FAULTS = [
    name
    for name in vars(FaultInjector)
    if not name.startswith("_") and name not in ("inject_fault", *OPTIONAL_FAULTS)
]
SERVER_FAULTS = [name for name in FAULTS if name not in ("kill_library_client", "kill_mount")]
