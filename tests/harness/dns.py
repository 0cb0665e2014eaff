"""A cluster with host names and private DNS servers. Call enter_namespaces("net", "mount") first."""
import socket
import struct
import threading
from pathlib import Path

from harness.configured_cluster import ConfiguredCluster
from harness.namespaces import replace_system_file, require_private_namespace


class DnsServer:
    """Answers A queries from `records` after `delay_s`. While `is_silent`, it drops every query."""

    def __init__(self, address: str, records: dict[str, list[str]]) -> None:
        self.records = records
        self.delay_s = 0.0
        self.is_silent = False
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self) -> None:
        while True:
            query, peer = self.socket.recvfrom(512)
            if self.is_silent:
                continue
            reply = self.build_reply(query)
            if self.delay_s:
                timer = threading.Timer(self.delay_s, self.socket.sendto, (reply, peer))
                timer.daemon = True
                timer.start()
            else:
                self.socket.sendto(reply, peer)

    def build_reply(self, query: bytes) -> bytes:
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


class HostNameCluster(ConfiguredCluster):
    """`records` has the addresses of each host name. Other uids can connect after start_munged()."""

    port_offset = 0

    def __init__(self, server_count: int = 4, uses_host_names: bool = False) -> None:
        require_private_namespace("net")
        super().__init__()
        self.munge_name = "munge"
        self.records = {f"meta{index}.test": [f"127.0.1.{index + 1}"] for index in range(3)}
        self.records |= {f"oss{index}.test": [f"127.0.2.{index + 1}"] for index in range(server_count)}
        hosts = [name if uses_host_names else addresses[0] for name, addresses in self.records.items()]
        self.etcd_hosts, self.metadata_hosts = hosts[:3], hosts[:3]
        for host in hosts[3:]:
            self.add_sparse_server(host, "512MiB")
        self.share_build()

    def replace_system_file(self, path: str, text: str) -> None:
        source = self.directory / f"system-{Path(path).name}"
        source.write_text(text)
        replace_system_file(path, source)

    def start_dns_servers(self) -> list[DnsServer]:
        """Return the two servers of a default resolv.conf, without options."""
        servers = [DnsServer(address, self.records) for address in ("127.0.0.53", "127.0.0.54")]
        self.replace_system_file("/etc/resolv.conf", "nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
        return servers

    def find_leader(self) -> str:
        """Return the metadata server whose log has the latest election, which needs no name lookup."""
        elections = [
            (line.split("]")[0], name)
            for name in self.list_daemons("metadata")
            for line in self.read_log(name).splitlines()
            if "is the leader from" in line
        ]
        return max(elections)[1]
