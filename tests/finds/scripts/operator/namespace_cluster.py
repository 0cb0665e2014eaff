"""A fairfs cluster in which every daemon and client node has its own network namespace.

Call enter_private_namespaces() first. Nodes are named e0.. (etcd), m0.. (metadata), s0.. (storage) and
c0.. (clients). Requires root, iproute2, nftables and util-linux.
"""
import contextlib
import ctypes
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

BUILD_DIRECTORY = Path(os.environ["FAIRFS_BUILD"])
PROGRAM = str(BUILD_DIRECTORY / "bin" / "fairfs")
CLONE_NEWNET = 0x40000000
DAEMON_KINDS = {"e": "etcd", "m": "metadata", "s": "storage"}
libc = ctypes.CDLL(None, use_errno=True)


def enter_private_namespaces():
    """Re-execute this script in new network, mount and PID namespaces, which end with the script."""
    if os.environ.get("FAIRFS_TEST_IS_ISOLATED") != "1":
        os.environ["FAIRFS_TEST_IS_ISOLATED"] = "1"
        os.execvp(
            "unshare",
            [
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                "-u",
                *sys.argv,
            ],
        )
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def join_network_namespace(process_id):
    """Move the calling thread, and the threads that it creates later, to the namespace of `process_id`."""
    descriptor = os.open(f"/proc/{process_id}/ns/net", os.O_RDONLY)
    if libc.setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), f"setns to the namespace of process {process_id} failed")
    os.close(descriptor)


def wait_until(predicate, timeout_s, interval_s=0.05):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_s)
    return result


class Cluster:
    def __init__(
        self,
        storage_count=4,
        client_count=3,
        disk_size="256MiB",
        racks=None,
        disk_options="",
        keep_logs_in=None,
    ):
        self.directory = Path(tempfile.mkdtemp(prefix="fairfs-test-"))
        self.directory.chmod(0o755)
        self.config_path = self.directory / "cluster.toml"
        self.etcd_nodes = [f"e{index}" for index in range(3)]
        self.metadata_nodes = [f"m{index}" for index in range(3)]
        self.storage_nodes = [f"s{index}" for index in range(storage_count)]
        self.client_nodes = [f"c{index}" for index in range(client_count)]
        self.daemon_nodes = self.etcd_nodes + self.metadata_nodes + self.storage_nodes
        self.nodes = self.daemon_nodes + self.client_nodes
        self.addresses = {node: f"10.77.0.{10 + index}" for index, node in enumerate(self.nodes)}
        self.namespace_holders, self.processes, self.mount_points = {}, {}, {}
        self._racks = racks or [f"rack-{index}" for index in range(storage_count)]
        self._disk_size, self._disk_options, self._keep_logs_in = disk_size, disk_options, keep_logs_in
        self._link_rules = {}
        self.start_time = time.monotonic()

    def __enter__(self):
        try:
            self._create_network()
            self._write_config()
            for node in self.daemon_nodes:
                self.start_daemon(node, *(["--bootstrap"] if node in self.etcd_nodes else []))
            if problems := self.wait_until_healthy(60):
                raise RuntimeError(f"the new cluster is not healthy after 60 s: {problems}")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        for process in self.processes.values():
            process.kill()
        for mount_point in self.mount_points.values():
            libc.umount2(bytes(mount_point), 3)  # MNT_FORCE | MNT_DETACH
        for process in self.namespace_holders.values():
            process.kill()
        for process in self.processes.values():
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)
        if self._keep_logs_in:
            shutil.copytree(self.directory / "logs", self._keep_logs_in, dirs_exist_ok=True)
        shutil.rmtree(self.directory, ignore_errors=True)

    def log_event(self, text):
        print(f"[{time.monotonic() - self.start_time:7.2f} s] {text}", flush=True)

    def build_command(self, node, *arguments):
        return ["nsenter", f"--net=/proc/{self.namespace_holders[node].pid}/ns/net", *map(str, arguments)]

    def _create_network(self):
        if os.environ.get("FAIRFS_TEST_IS_ISOLATED") != "1":
            raise RuntimeError("enter_private_namespaces() has not been called")
        # Runs nft. A fork of this process would flush its descriptors, and so wait for a mount that is cut
        # off.
        self._shell = subprocess.Popen(
            ["sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        )
        own_namespace = os.readlink("/proc/self/ns/net")
        commands = [
            "link set lo up",
            "link add br0 type bridge",
            "addr add 10.77.0.1/24 dev br0",
            "link set br0 up",
        ]
        for node in self.nodes:
            holder = self.namespace_holders[node] = subprocess.Popen(["unshare", "--net", "sleep", "7200"])
            if not wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace, 10, 0.002):
                raise RuntimeError(f"the network namespace of node {node} was not created in 10 s")
            commands += [
                f"link add v{node} type veth peer name eth0 netns {holder.pid}",
                f"link set v{node} master br0 up",
            ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        for node in self.nodes:
            commands = f"link set lo up\naddr add {self.addresses[node]}/24 dev eth0\nlink set eth0 up\n"
            subprocess.run(
                self.build_command(node, "ip", "-batch", "-"), input=commands, text=True, check=True
            )

    def _write_config(self):
        lines = ['name = "test"', "[security]", 'key_file = "cluster.key"']
        for node in self.etcd_nodes:
            lines += [
                "[[etcd]]",
                f'client_address = "{self.addresses[node]}:2379"',
                f'peer_address = "{self.addresses[node]}:2380"',
                f'directory = "{node}"',
            ]
        for node in self.metadata_nodes:
            lines += ["[[metadata]]", f'address = "{self.addresses[node]}:7000"', f'directory = "{node}"']
        for node, rack in zip(self.storage_nodes, self._racks):
            lines += [
                "[[storage]]",
                f'host = "{self.addresses[node]}"',
                "port = 7100",
                f'rack = "{rack}"',
                (
                    f'disks = [{{ path = "{node}.disk", size = "{self._disk_size}", sparse = true'
                    f"{self._disk_options} }}]"
                ),
            ]
        self.config_path.write_text("\n".join(lines) + "\n")
        (self.directory / "logs").mkdir()
        subprocess.run(
            [PROGRAM, "key", "generate", "--config", self.config_path], check=True, capture_output=True
        )

    def start_process(self, name, node, *arguments):
        with open(self.directory / "logs" / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                self.build_command(node, *arguments),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        return self.processes[name]

    def start_daemon(self, node, *options):
        if node not in self.processes:
            self.start_process(
                node,
                node,
                PROGRAM,
                "daemon",
                DAEMON_KINDS[node[0]],
                "--index",
                node[1:],
                *options,
                "--config",
                self.config_path,
            )

    def signal_process(self, name, signal_number):
        if name in self.processes:
            self.processes[name].send_signal(signal_number)

    def kill_processes(self, *names):
        for name in names:
            self.signal_process(name, signal.SIGKILL)
        for name in names:
            if name in self.processes:
                self.processes.pop(name).wait()

    def add_mount(self, node, *options):
        """Mount the file system from `node`. The process is registered under the name of the node."""
        mount_point = self.mount_points[node] = self.directory / f"mount-{node}"
        mount_point.mkdir(exist_ok=True)
        self.start_process(
            node, node, PROGRAM, "mount", "--foreground", mount_point, *options, "--config", self.config_path
        )
        if not wait_until(lambda: os.path.ismount(mount_point), 30):
            raise RuntimeError(f"{mount_point} was not mounted in 30 s")
        return mount_point

    @contextlib.contextmanager
    def use_network_of(self, node):
        """A library client that is connected inside this context sends from `node`."""
        descriptor = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        join_network_namespace(self.namespace_holders[node].pid)
        try:
            yield
        finally:
            libc.setns(descriptor, CLONE_NEWNET)
            os.close(descriptor)

    def cut_links(self, sources, destinations, action="drop", is_two_way=True, rule_id="default"):
        """Discard packets from `sources` to `destinations`. `action` is drop, reset or lossy (30% loss)."""
        links = [
            (source, destination)
            for source in sources
            for destination in destinations
            if source != destination
        ]
        links += [(destination, source) for source, destination in links] if is_two_way else []
        self._link_rules.setdefault(rule_id, []).extend((*link, action) for link in links)
        self._apply_rules({destination for _, destination in links})

    def restore_links(self, rule_id="default"):
        self._apply_rules({destination for _, destination, _ in self._link_rules.pop(rule_id, [])})

    def _apply_rules(self, nodes):
        statements = {
            "drop": "drop",
            "lossy": "numgen random mod 100 < 30 drop",
            "reset": "tcp flags & rst == 0 reject with tcp reset",
        }
        commands = []
        for node in nodes:
            rules = [
                f"ip saddr {self.addresses[source]} {statements[action]}"
                for links in list(self._link_rules.values())
                for source, destination, action in links
                if destination == node
            ]
            path = self.directory / f"{node}.nft"
            path.write_text(
                "flush ruleset\ntable ip faults {\nchain input {\ntype filter hook input priority 0;\n"
                + "\n".join(rules)
                + "\n}\n}\n"
            )
            commands.append(f"({shlex.join(self.build_command(node, 'nft', '-f', path))} || echo failed) &")
        self._shell.stdin.write(" ".join(commands) + " wait; echo done\n")
        if self._shell.stdout.readline() != "done\n":
            raise RuntimeError(f"nft failed on one of the nodes {sorted(nodes)}")

    def run_command(self, *arguments, timeout_s=60):
        try:
            result = subprocess.run(
                [PROGRAM, *map(str, arguments), "--config", self.config_path],
                capture_output=True,
                text=True,
                timeout=timeout_s,
            )
        except subprocess.TimeoutExpired:
            return 124, f"no result within {timeout_s} s"
        return result.returncode, (result.stdout or result.stderr).strip()

    def get_status(self, timeout_s=20):
        output = self.run_command("status", "--json", timeout_s=timeout_s)[1]
        return json.loads(output) if output.startswith("{") else {"problems": [output], "has_leader": False}

    def find_leader(self):
        servers = self.get_status(timeout_s=3).get("metadata_servers", [])
        return next((f"m{index}" for index, server in enumerate(servers) if server["is_leader"]), "m0")

    def wait_until_healthy(self, timeout_s):
        """Return the problems that remain after `timeout_s`."""
        deadline = time.monotonic() + timeout_s
        while True:
            status = self.get_status()
            problems = status["problems"] or ([] if status["has_leader"] else ["no leader"])
            if not problems or time.monotonic() > deadline:
                return problems
            time.sleep(0.3)
