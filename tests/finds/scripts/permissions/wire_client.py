"""A minimal client of docs/wire-format.md that authenticates with MUNGE as the calling uid."""
import ctypes
import os
import re
import socket
import struct
import tomllib
from pathlib import Path

ISAL = ctypes.CDLL("libisal.so.2")
MUNGE = ctypes.CDLL("libmunge.so.2")
MUNGE.munge_ctx_create.restype = ctypes.c_void_p
MUNGE_OPT_SOCKET = 8
REQUEST_KIND, ERROR_KIND, HANDSHAKE_KIND = 1, 3, 4
ROOT_INODE = 1
WIRE_VERSION = 5
PINS = (Path(__file__).resolve().parents[3] / f"formats/pins/wire-{WIRE_VERSION}.txt").read_text()
TAG_SIZE = len(re.search(r"^RequestTag default: (\w+)$", PINS, re.MULTILINE)[1]) // 2


def compute_checksum(data):
    return ~ISAL.crc32_iscsi(data, len(data), -1) & 0xFFFFFFFF if data else 0


def pack(layout, *values):
    return struct.pack("<" + layout, *values)


def pack_sized(data):
    return pack("I", len(data)) + data


def encode_credential(socket_path, payload):
    context, credential = ctypes.c_void_p(MUNGE.munge_ctx_create()), ctypes.c_char_p()
    MUNGE.munge_ctx_set(context, MUNGE_OPT_SOCKET, bytes(socket_path))
    assert MUNGE.munge_encode(ctypes.byref(credential), context, payload, len(payload)) == 0
    return credential.value


class Reader:
    def __init__(self, data):
        self.data, self.offset = data, 0

    def read_values(self, layout):
        values = struct.unpack_from("<" + layout, self.data, self.offset)
        self.offset += struct.calcsize("<" + layout)
        return values if len(values) > 1 else values[0]

    def read_bytes(self, count=None):
        return self.read_values(f"{self.read_values('I') if count is None else count}s")

    def read_struct(self):
        return Reader(self.read_bytes())


class Connection:
    def __init__(self, cluster_directory, address, timeout_s=5):
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.call_id = 0
        name = tomllib.loads((cluster_directory / "cluster.toml").read_text())["name"]
        hello = pack("BII", 0, os.getuid(), os.getgid()) + os.urandom(32) + pack_sized(name.encode())
        self.send_frame(HANDSHAKE_KIND, 0, hello)
        server_nonce = self.receive_frame()[2][:32]
        public_key = bytes.fromhex((cluster_directory / "cluster.key.pub").read_text().strip())
        transcript = (
            b"fairfs handshake\0"
            + public_key
            + pack_sized(address.encode())
            + pack_sized(hello)
            + server_nonce
        )
        self.send_frame(HANDSHAKE_KIND, 0, encode_credential(cluster_directory / "munge.socket", transcript))
        frame = self.receive_frame()
        assert frame[0] == HANDSHAKE_KIND, frame

    def send_frame(self, kind, message_type, body, payload=b""):
        header = b"fair" + pack("BBHQ", WIRE_VERSION, kind, message_type, self.call_id)
        header += pack("III", len(body), len(payload), compute_checksum(body))
        self.socket.sendall(header + pack("I", compute_checksum(header)) + body + payload)

    def receive_frame(self):
        header = self.input.read(32)
        if len(header) < 32:
            raise ConnectionResetError("the server closed the connection")
        _, kind, message_type, _, body_size, payload_size = struct.unpack_from("<BBHQII", header, 4)
        return kind, message_type, self.input.read(body_size), self.input.read(payload_size)

    def send_request(self, message_type, body, payload=b""):
        self.call_id += 1
        self.send_frame(REQUEST_KIND, message_type, body, payload)

    def call(self, message_type, body, payload=b""):
        """Return (error code or 0, body, payload)."""
        self.send_request(message_type, body, payload)
        kind, code, reply_body, reply_payload = self.receive_frame()
        return code if kind == ERROR_KIND else 0, reply_body, reply_payload


class Session:
    """A session at the metadata leader."""

    def __init__(self, cluster_directory, groups=()):
        self.cluster_directory, self.groups = cluster_directory, groups
        self.client_id, self.sequence = int.from_bytes(os.urandom(8), "little"), 0
        for entry in tomllib.loads((cluster_directory / "cluster.toml").read_text())["metadata"]:
            self.connection = Connection(cluster_directory, entry["address"])
            if self.call(604)[0] == 0:
                return
        raise ConnectionError("no metadata server is the leader")

    def pack_context(self, uid=None, job=b""):
        self.sequence += 1
        groups = pack(f"I{len(self.groups)}I", len(self.groups), *self.groups)
        credentials = pack_sized(pack("II", os.getuid() if uid is None else uid, os.getgid()) + groups)
        return pack_sized(
            credentials + pack_sized(job) + pack("QQQQB", self.client_id, self.sequence, self.sequence, 0, 0)
        )

    def pack_tag(self, file):
        """Return a RequestTag for the job of the file's capability."""
        return (file["capability"][8:16] + pack("QIQQ", 0, 1, 0, self.client_id)).ljust(TAG_SIZE, b"\0")

    def call(self, message_type, fields=b"", **context):
        return self.connection.call(message_type, self.pack_context(**context) + fields)

    def open_file(self, path, is_writable=False, base=ROOT_INODE):
        """Return a dictionary with the handle, inode, generation, capability and the first group of each
        segment.
        """
        flags = pack("7BIBIBQ", 1, is_writable, 0, is_writable, 0, 0, 1, 0o644, 0, 0, 0, 0) + pack_sized(
            bytes(16)
        )
        code, body, _ = self.call(550, pack_path(path, base) + flags)
        assert code == 0, body
        reply = Reader(body)
        handle, _ = reply.read_values("QB")
        view = reply.read_struct()
        inode = view.read_values("QBIIIIQBqqq")[0]
        generation, _ = view.read_values("QQ")
        groups = {}
        for _ in range(view.read_values("I")):
            index, _, _, _, group = view.read_struct().read_values("IIQII")
            groups[index] = group
        return {
            "handle": handle,
            "inode": inode,
            "generation": generation,
            "groups": groups,
            "capability": view.read_bytes(46),
        }

    def find_primary(self, group_id):
        """Return the (disk, epoch, address) of a group's primary."""
        cluster_map = Reader(self.connection.call(401, pack("QB", 0, 0))[1])
        cluster_map.read_values("Q")
        addresses = []
        for _ in range(cluster_map.read_values("I")):
            disk = cluster_map.read_struct()
            disk.read_values("IQII"), disk.read_bytes()
            addresses.append(disk.read_bytes().decode())
        groups = [cluster_map.read_struct().read_values("IIII") for _ in range(cluster_map.read_values("I"))]
        _, epoch, _, disk_id = groups[group_id]
        return disk_id, epoch, addresses[disk_id]

    def read_first_bytes(self, file, length):
        disk_id, epoch, address = self.find_primary(file["groups"][0])
        target = pack("IQIIIQ", file["groups"][0], file["inode"], 0, disk_id, epoch, file["generation"])
        tag = self.pack_tag(file)
        target += file["capability"] + pack("IBQQBB", 65536, 0, 0, 2**64 - 1, 0, 0)
        body = target + tag + pack("QIIBBB", 0, length, 0, 0, 0, 0)
        code, reply_body, payload = Connection(self.cluster_directory, address).call(101, body)
        return payload if code == 0 else reply_body.decode()


def pack_path(path, base=ROOT_INODE):
    return pack_sized(pack("Q", base) + pack_sized(path))
