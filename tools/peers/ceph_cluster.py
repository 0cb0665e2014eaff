"""A Ceph cluster with one BlueStore OSD on each device and two replicas."""
import json
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from processes import run_command, start_daemon, wait_until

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
debug_ms = 0/0
debug_osd = 0/0
debug_bluestore = 0/0
debug_bluefs = 0/0
debug_bdev = 0/0
debug_rocksdb = 0/0
"""


class CephCluster:
    def __init__(
        self, stack: ExitStack, directory: Path, host: str, devices: list[Path], options: dict
    ) -> None:
        self.stack, self.directory, self.osd_count = stack, directory, len(devices)
        self.target = directory / "ceph.conf"
        fsid = uuid.uuid4()
        option_lines = "".join(f"{name} = {value}\n" for name, value in options.items())
        self.target.write_text(CONFIG.format(fsid=fsid, host=host, directory=directory) + option_lines)
        run_command(
            "monmaptool", "--create", "--addv", "a", f"[v2:{host}:3300]", "--fsid", fsid, directory / "monmap"
        )
        run_command("ceph-mon", "-c", self.target, "--mkfs", "-i", "a", "--monmap", directory / "monmap")
        self._start_daemon("mon", "a")
        self._start_daemon("mgr", "a")
        osd_uuids = [uuid.uuid4() for _ in devices]
        for osd_uuid in osd_uuids:
            self._run_ceph("osd", "new", osd_uuid)
        with ThreadPoolExecutor(len(devices)) as pool:
            list(pool.map(self._format_osd, range(len(devices)), devices, osd_uuids))
        for index in range(len(devices)):
            self._start_daemon("osd", index)
        wait_until(lambda: self._query("osd", "stat")["num_up_osds"] == len(devices), "starting the OSDs")
        self._run_ceph("osd", "pool", "create", "data", 16 * len(devices))
        self._balance_placement_groups()

    def drop_caches(self) -> None:
        self._run_ceph("tell", "osd.*", "cache", "drop")

    def mount(self, mount_directory: Path) -> None:
        self._run_ceph("osd", "pool", "create", "metadata", 8)
        self._run_ceph("fs", "new", "cephfs", "metadata", "data", "--force")
        self._start_daemon("mds", "a")
        wait_until(lambda: "up:active" in self._run_ceph("mds", "stat"), "starting the metadata server")
        start_daemon(
            self.stack, self.directory / "fuse.log", "ceph-fuse", "-f", "-c", self.target, mount_directory
        )
        wait_until(mount_directory.is_mount, "mounting CephFS")
        self.stack.callback(run_command, "umount", "--lazy", mount_directory)

    def _run_ceph(self, *arguments: object) -> str:
        return run_command("ceph", "-c", self.target, *arguments)

    def _query(self, *arguments: object) -> dict:
        return json.loads(self._run_ceph(*arguments, "--format=json"))

    def _start_daemon(self, kind: str, name: object) -> subprocess.Popen:
        return start_daemon(
            self.stack, self.directory / "daemons.log", f"ceph-{kind}", "-f", "-c", self.target, "-i", name
        )

    def _format_osd(self, index: int, device: Path, osd_uuid: uuid.UUID) -> None:
        (self.directory / f"osd{index}").mkdir()
        (self.directory / f"osd{index}/block").symlink_to(device)
        run_command(
            "ceph-osd", "-c", self.target, "-i", index, "--mkfs", "--osd-uuid", osd_uuid, "--no-mon-config"
        )

    def _balance_placement_groups(self) -> None:
        self._run_ceph("osd", "set-require-min-compat-client", "luminous")
        self._run_ceph("osd", "getmap", "-o", self.directory / "osdmap")
        run_command(
            "osdmaptool",
            self.directory / "osdmap",
            "--upmap",
            self.directory / "upmap",
            "--upmap-pool",
            "data",
            "--upmap-deviation",
            1,
            "--upmap-max",
            1000,
        )
        with ThreadPoolExecutor(8) as pool:
            lines = (self.directory / "upmap").read_text().splitlines()
            list(pool.map(lambda line: self._run_ceph(*line.split()[1:]), lines))

        def is_clean() -> bool:
            summary = self._query("pg", "stat")["pg_summary"]
            states = {state["name"] for state in summary["num_pg_by_state"]}
            return states == {"active+clean"} and summary["num_pgs"] >= 16 * self.osd_count

        wait_until(is_clean, "peering")
