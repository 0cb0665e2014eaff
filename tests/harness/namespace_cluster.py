"""A cluster in which each daemon and client has its own network namespace. Requires root and nftables."""
import contextlib
import os
import shlex
import subprocess
from collections.abc import Hashable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from harness.configured_cluster import ConfiguredCluster
from harness.namespaces import abort_mount, enter_namespaces, require_private_namespace, use_network_namespace
from harness.waiting import wait_until

_STATEMENTS_BY_ACTION = {
    "drop": "drop",
    "lossy": "numgen random mod 100 < 30 drop",
    "reset": "tcp flags & rst == 0 reject with tcp reset",
}


def enter_private_namespaces() -> None:
    """Execute this script again in new network, mount and PID namespaces, which end with the script."""
    enter_namespaces("net", "mount", "pid")


class NamespaceCluster(ConfiguredCluster):
    """Call enter_private_namespaces() first. The `with` statement starts the cluster.

    A daemon's node has the daemon's name. The client nodes are c0, c1 and so on. With `uses_tmpfs`, the
    cluster's files are in memory.
    """

    port_offset = 0

    def __init__(
        self,
        storage_count: int = 4,
        client_count: int = 3,
        disk_size: str = "256MiB",
        racks: Sequence[str] | None = None,
        disk_options: str = "",
        *,
        uses_tmpfs: bool = False,
        uses_ipv6: bool = False,
        mtu: int = 1500,
    ) -> None:
        require_private_namespace("net")
        require_private_namespace("mnt")
        super().__init__()
        self._uses_tmpfs, self._uses_ipv6, self._mtu = uses_tmpfs, uses_ipv6, mtu
        if uses_tmpfs:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", self.directory], check=True)
        self.etcd_nodes = [f"etcd-{index}" for index in range(3)]
        self.metadata_nodes = [f"metadata-{index}" for index in range(3)]
        self.storage_nodes = [f"storage-{index}" for index in range(storage_count)]
        self.client_nodes = [f"c{index}" for index in range(client_count)]
        self.daemon_nodes = self.etcd_nodes + self.metadata_nodes + self.storage_nodes
        self.nodes = self.daemon_nodes + self.client_nodes
        self._address_prefix = "fd77::" if uses_ipv6 else "10.88.0."
        self.addresses = {
            node: f"{self._address_prefix}{10 + index}" for index, node in enumerate(self.nodes)
        }
        self.etcd_hosts = [self.addresses[node] for node in self.etcd_nodes]
        self.metadata_hosts = [self.addresses[node] for node in self.metadata_nodes]
        for index, node in enumerate(self.storage_nodes):
            self.add_sparse_server(
                self.addresses[node], disk_size, racks[index] if racks else None, disk_options
            )
        self.namespace_holders: dict[str, subprocess.Popen[bytes]] = {}
        self._links_by_rule: dict[Hashable, list[tuple[str, str, str]]] = {}
        # Runs nft. A fork of this process would flush its descriptors, and wait for a mount that is cut off.
        self._shell = subprocess.Popen(
            ["sh"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1
        )

    def _set_up(self) -> None:
        suffix = "/64 nodad" if self._uses_ipv6 else "/24"
        own_namespace = os.readlink("/proc/self/ns/net")
        commands = [
            "link add br0 type bridge",
            f"addr add {self._address_prefix}1{suffix} dev br0",
            "link set br0 up",
        ]
        for node in self.nodes:
            holder = self.namespace_holders[node] = subprocess.Popen(["unshare", "--net", "sleep", "7200"])
            wait_until(lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != own_namespace, 10, 0.002)
            commands.append(f"link add v{node} type veth peer name eth0 netns {holder.pid}")
            commands.append(f"link set v{node} mtu {self._mtu} master br0 up")
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        for node, address in self.addresses.items():
            batch = f"link set lo up\naddr add {address}{suffix} dev eth0\nlink set eth0 mtu {self._mtu} up\n"
            subprocess.run(self.build_command(node, "ip", "-batch", "-"), input=batch, text=True, check=True)
        self.bootstrap()

    def _tear_down(self) -> None:
        self.cleanup.close()
        processes: list[subprocess.Popen[Any]] = [
            *self.processes.values(),
            *self.namespace_holders.values(),
            self._shell,
        ]
        for process in processes:
            process.kill()
        for mount_point in self.mount_processes:
            abort_mount(mount_point)
        for process in processes:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)

    def _remove_directory(self) -> None:
        if self._uses_tmpfs:
            subprocess.run(["umount", "--lazy", self.directory])
        super()._remove_directory()

    def build_command(self, node: str, *arguments: object) -> list[str]:
        """Return a command that runs `arguments` in the network of `node`."""
        return ["nsenter", f"--net=/proc/{self.namespace_holders[node].pid}/ns/net", *map(str, arguments)]

    def start_process(self, name: str, command: Iterable[object], **options: Any) -> subprocess.Popen[bytes]:
        """A process with the name of a node runs in the network of that node."""
        return super().start_process(
            name, self.build_command(name, *command) if name in self.nodes else command, **options
        )

    def start_on_node(self, name: str, node: str, *arguments: object) -> subprocess.Popen[bytes]:
        return self.start_process(name, self.build_command(node, *arguments))

    def start_mount(self, name: str, *arguments: object, **options: Any) -> Path:
        """Mount from the client node `name`."""
        options = {"is_warm": False, "start_new_session": True} | options
        return super().start_mount(name, *arguments, **options)

    def use_network_of(self, node: str) -> contextlib.AbstractContextManager[None]:
        """A library client that is connected inside this context sends from `node`."""
        return use_network_namespace(self.namespace_holders[node].pid)

    def cut_links(
        self,
        sources: Sequence[str],
        destinations: Sequence[str],
        action: str = "drop",
        is_two_way: bool = True,
        rule_id: Hashable = "default",
    ) -> None:
        """Discard packets from `sources` to `destinations`. `action` is drop, reset or lossy (30% loss)."""
        links = [(source, target) for source in sources for target in destinations if source != target]
        links += [(target, source) for source, target in links] if is_two_way else []
        self._links_by_rule.setdefault(rule_id, []).extend(
            (source, target, action) for source, target in links
        )
        self._apply_rules({target for _, target in links})

    def restore_links(self, rule_id: Hashable = "default") -> None:
        self._apply_rules({target for _, target, _ in self._links_by_rule.pop(rule_id, [])})

    @contextlib.contextmanager
    def partition(self, *nodes: str) -> Iterator[None]:
        """Separate `nodes` from all other nodes for the duration of a `with` statement."""
        self.cut_links(nodes, [node for node in self.nodes if node not in nodes], rule_id=nodes)
        try:
            yield
        finally:
            self.restore_links(nodes)

    def _apply_rules(self, nodes: set[str]) -> None:
        commands, family = [], "ip6" if self._uses_ipv6 else "ip"
        for node in nodes:
            rules = "".join(
                f"{family} saddr {self.addresses[source]} {_STATEMENTS_BY_ACTION[action]}\n"
                for links in list(self._links_by_rule.values())
                for source, target, action in links
                if target == node
            )
            chain = f"chain input {{\ntype filter hook input priority 0;\n{rules}}}"
            path = self.directory / f"{node}.nft"
            path.write_text(f"flush ruleset\ntable {family} faults {{\n{chain}\n}}\n")
            commands.append(f"({shlex.join(self.build_command(node, 'nft', '-f', path))} || echo failed) &")
        print(*commands, "wait; echo done", file=self._shell.stdin)
        if self._shell.stdout is None or self._shell.stdout.readline() != "done\n":
            raise RuntimeError(f"nft failed on one of the nodes {sorted(nodes)}")
