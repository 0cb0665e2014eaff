"""A Ceph cluster with one BlueStore OSD on each device and two replicas or an erasure code."""
import json
import subprocess
import uuid
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from block_devices import is_rotational
from processes import run_command, start_daemon, wait_until

TIER_FRACTION = 0.7  # Of the flash. The rest is for the databases and for uneven placement.
CONFIG = """[global]
fsid = {fsid}
mon_host = v2:{host}:3300
public_addr = {host}
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
ms_mon_client_mode = crc
ms_mon_service_mode = crc
ms_mon_cluster_mode = crc
run_dir = {directory}
log_file = {directory}/$name.log
mon_cluster_log_file = {directory}/cluster.log
mon_data = {directory}/mon
mgr_data = {directory}/mgr
osd_data = {directory}/osd$id
mgr_initial_modules = status
osd_pool_default_size = 2
osd_pool_default_min_size = 2
osd_pool_default_pg_autoscale_mode = off
osd_crush_chooseleaf_type = 0
mon_max_pg_per_osd = 1000
mon_data_avail_crit = 0
paxos_propose_interval = 0.1
mgr_stats_period = 1
mgr_tick_period = 1
debug_ms = 0/0
debug_osd = 0/0
debug_bluestore = 0/0
debug_bluefs = 0/0
debug_bdev = 0/0
debug_rocksdb = 0/0
"""


class CephCluster:
    """`flash_role` is what each of `flash_devices` holds:

    log:  the write-ahead log and database of the OSD of one hard disk.
    pool: an OSD of a pool with two replicas, which takes the output files and never moves them.
    tier: the same, but the pool is a write-back cache tier in front of the hard disks.
    """

    def __init__(
        self,
        stack: ExitStack,
        directory: Path,
        host: str,
        devices: list[Path],
        options: dict,
        flash_devices: Sequence[Path] = (),
        flash_role: str | None = None,
        code: str | None = None,
    ) -> None:
        self.stack, self.directory, self.flash_role = stack, directory, flash_role
        self.target = directory / "ceph.conf"
        self.output_pool = "flash" if flash_role == "pool" else "data"
        self.has_flash_pool = flash_role in ("pool", "tier")
        self.disk_class = "hdd" if is_rotational(devices[0]) else "ssd"
        self.has_metadata_server = False
        self.placement_group_count = 0
        osd_devices = [*devices, *flash_devices] if self.has_flash_pool else devices
        osd_indexes = range(len(osd_devices))
        log_devices = [flash_devices[index] if flash_role == "log" else None for index in osd_indexes]
        fsid = uuid.uuid4()
        option_lines = "".join(f"{name} = {value}\n" for name, value in options.items())
        self.target.write_text(CONFIG.format(fsid=fsid, host=host, directory=directory) + option_lines)
        run_command(
            "monmaptool", "--create", "--addv", "a", f"[v2:{host}:3300]", "--fsid", fsid, directory / "monmap"
        )
        run_command("ceph-mon", "-c", self.target, "--mkfs", "-i", "a", "--monmap", directory / "monmap")
        self._start_daemon("mon", "a")
        self._start_daemon("mgr", "a")
        with ThreadPoolExecutor(len(osd_devices)) as pool:
            list(pool.map(self._start_osd, osd_indexes, osd_devices, log_devices))
        wait_until(lambda: self._query("osd", "stat")["num_up_osds"] == len(osd_devices), "starting the OSDs")
        self._run_ceph("osd", "set-require-min-compat-client", "luminous")
        self._create_pool("data", self.disk_class, 16 * len(devices), code)
        if self.has_flash_pool:
            self._create_pool("flash", "ssd", (4 if flash_role == "tier" else 16) * len(flash_devices))
        self._wait_until_clean()
        if flash_role == "tier":
            flash_size = sum(int(run_command("blockdev", "--getsize64", path)) for path in flash_devices)
            self._run_ceph("osd", "tier", "add-cache", "data", "flash", int(flash_size / 2 * TIER_FRACTION))

    def set_pool_option(self, pool_name: str, name: str, value: object) -> None:
        self._run_ceph("osd", "pool", "set", pool_name, name, value)

    def drop_caches(self) -> None:
        """Also empty the cache tier, as fairfs's benchmark migrates its input files."""
        if self.flash_role == "tier":
            names = run_command("rados", "-c", self.target, "-p", "flash", "ls").split()
            with ThreadPoolExecutor(16) as pool:
                list(pool.map(self._evict_object, names))
        self._run_ceph("tell", "osd.*", "cache", "drop")

    def count_spilled_bytes(self) -> int:
        """Return the peak size of the parts of the OSDs' logs and databases that did not fit on flash."""
        return sum(
            json.loads(run_command("ceph", "daemon", path, "perf", "dump"))["bluefs"]["max_bytes_slow"]
            for path in self.directory.glob("ceph-osd.*.asok")
        )

    def mount(self, mount_directory: Path) -> None:
        if not self.has_metadata_server:
            self._start_metadata_server()
        start_daemon(
            self.stack, self.directory / "fuse.log", "ceph-fuse", "-f", "-c", self.target, mount_directory
        )
        wait_until(mount_directory.is_mount, "mounting CephFS")
        self.stack.callback(run_command, "umount", "--lazy", mount_directory)

    def _start_metadata_server(self) -> None:
        self._create_pool("metadata", "ssd" if self.has_flash_pool else self.disk_class, 32)
        self._run_ceph("fs", "new", "cephfs", "metadata", self.output_pool, "--force")
        self._start_daemon("mds", "a")
        wait_until(lambda: "up:active" in self._run_ceph("mds", "stat"), "starting the metadata server")
        self._wait_until_clean()
        self.has_metadata_server = True

    def _evict_object(self, name: str) -> None:
        for action in ("cache-flush", "cache-evict"):
            run_command("rados", "-c", self.target, "-p", "flash", action, name)

    def _run_ceph(self, *arguments: object) -> str:
        return run_command("ceph", "-c", self.target, *arguments)

    def _query(self, *arguments: object) -> dict:
        return json.loads(self._run_ceph(*arguments, "--format=json"))

    def _start_daemon(self, kind: str, name: object) -> subprocess.Popen:
        return start_daemon(
            self.stack, self.directory / "daemons.log", f"ceph-{kind}", "-f", "-c", self.target, "-i", name
        )

    def _start_osd(self, index: int, device: Path, log_device: Path | None) -> None:
        osd_uuid = uuid.uuid4()
        self._run_ceph("osd", "new", osd_uuid, index)
        (self.directory / f"osd{index}").mkdir()
        (self.directory / f"osd{index}/block").symlink_to(device)
        if log_device:
            (self.directory / f"osd{index}/block.db").symlink_to(log_device)
        run_command(
            "ceph-osd", "-c", self.target, "-i", index, "--mkfs", "--osd-uuid", osd_uuid, "--no-mon-config"
        )
        self._start_daemon("osd", index)

    def _create_pool(self, name: str, device_class: str, group_count: int, code: str | None = None) -> None:
        if code:
            data_count, parity_count = code.split("+")
            profile = f"plugin=isa k={data_count} m={parity_count} crush-device-class={device_class}"
            self._run_ceph(
                "osd", "erasure-code-profile", "set", name, "crush-failure-domain=osd", *profile.split()
            )
        else:
            self._run_ceph("osd", "crush", "rule", "create-replicated", name, "default", "osd", device_class)
        pool_type = "erasure" if code else "replicated"
        self._run_ceph("osd", "pool", "create", name, group_count, group_count, pool_type, name)
        if code:
            self.set_pool_option(name, "allow_ec_overwrites", "true")
        self.placement_group_count += group_count
        self._balance_placement_groups(name)

    def _balance_placement_groups(self, pool_name: str) -> None:
        map_path, commands_path = self.directory / "osdmap", self.directory / "upmap"
        self._run_ceph("osd", "getmap", "-o", map_path)
        limits = ["--upmap-deviation", 1, "--upmap-max", 1000]
        run_command("osdmaptool", map_path, "--upmap", commands_path, "--upmap-pool", pool_name, *limits)
        with ThreadPoolExecutor(16) as pool:
            lines = commands_path.read_text().splitlines()
            list(pool.map(lambda line: self._run_ceph(*line.split()[1:]), lines))

    def _wait_until_clean(self) -> None:
        def is_clean() -> bool:
            summary = self._query("pg", "stat")["pg_summary"]
            states = {state["name"] for state in summary["num_pg_by_state"]}
            return states == {"active+clean"} and summary["num_pgs"] >= self.placement_group_count

        wait_until(is_clean, "peering")
