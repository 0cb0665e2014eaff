"""A light checked load, and network faults, for tests of heartbeats and failovers."""
import contextlib
import socket
import subprocess
import threading
import time

from harness.library_client import CREATE, READ, WRITE, Client, LibraryError
from harness.script import MIB, log_event

BLOCK_SIZE, DATAGRAM_SIZE = 4096, 8000


def encode_block(index, version):
    return (index.to_bytes(8, "little") + version.to_bytes(8, "little")) * (BLOCK_SIZE // 16)


class CheckedLoad:
    """Each of `block_count` blocks, one in each stripe unit, has a writer on c0 and a reader on c1."""

    def __init__(self, cluster, block_count=16, interval_s=0.1):
        self._interval_s, self._is_stopped = interval_s, False
        self.errors, self._finished, self._pending = [], [], {}
        self._acknowledged = [0] * block_count
        files = {}
        for kind, node in (("write", "c0"), ("read", "c1")):
            with cluster.use_network_of(node):
                files[kind] = Client(cluster.config_path).open_file("/data", READ | WRITE | CREATE)
        for index in range(block_count):
            files["write"].write_at(index * MIB, encode_block(index, 0))
        for kind, file in files.items():
            for index in range(block_count):
                threading.Thread(target=self._run_requests, args=(kind, file, index), daemon=True).start()

    def _run_requests(self, kind, file, index):
        version = 0
        while not self._is_stopped:
            start_time = self._pending[kind, index] = time.monotonic()
            try:
                if kind == "write":
                    version += 1
                    file.write_at(index * MIB, encode_block(index, version))
                    self._acknowledged[index] = version
                else:
                    min_version = max(version, self._acknowledged[index])
                    data = file.read_at(index * MIB, BLOCK_SIZE)
                    version = int.from_bytes(data[8:16], "little")
                    if version < min_version or data != encode_block(index, version):
                        self.errors.append(f"block {index}: version {version}, expected {min_version}")
            except LibraryError as error:
                self.errors.append(f"{kind} of block {index}: {error}")
            self._finished.append((kind, start_time, time.monotonic()))
            del self._pending[kind, index]
            time.sleep(self._interval_s)

    def get_max_latency(self, since):
        """Return the longest latency by kind, of requests that are pending or ended after `since`."""
        now = time.monotonic()
        rows = [(kind, start, now) for (kind, _), start in list(self._pending.items())] + self._finished
        latencies = {"read": 0, "write": 0}
        for kind, start, end in rows:
            if end > since:
                latencies[kind] = max(latencies[kind], round(end - start, 2))
        return latencies

    def count_stalled_requests(self, age_s=3):
        return sum(time.monotonic() - start > age_s for start in list(self._pending.values()))

    def stop(self):
        self._is_stopped = True


@contextlib.contextmanager
def fill_queue(cluster, node, queue_s, mbit_s=40):
    """Limit the port towards `node`, and let a foreign flow keep `queue_s` queued without loss."""
    options = ["tbf", "rate", f"{mbit_s}mbit", "burst", "32k", "latency", "10s"]
    subprocess.run(["tc", "qdisc", "replace", "dev", f"v{node}", "root", *options], check=True)
    with cluster.use_network_of(node):
        receiver = socket.socket(type=socket.SOCK_DGRAM)
    receiver.setsockopt(socket.SOL_SOCKET, 33, 64 * MIB)  # SO_RCVBUFFORCE
    receiver.bind((cluster.addresses[node], 0))
    receiver.settimeout(0.2)
    sender = socket.socket(type=socket.SOCK_DGRAM)
    sender.setsockopt(socket.SOL_SOCKET, 32, 64 * MIB)  # SO_SNDBUFFORCE
    stopped = threading.Event()

    def send_datagrams():
        credit = max(1, int(queue_s * mbit_s * 1e6 / 8 / DATAGRAM_SIZE))
        while not stopped.is_set():
            for _ in range(credit):
                sender.sendto(bytes(DATAGRAM_SIZE), receiver.getsockname())
            credit = 0
            with contextlib.suppress(TimeoutError):
                credit = int(bool(receiver.recv(DATAGRAM_SIZE)))

    # Resolves the neighbour first, whose queue is short.
    sender.sendto(b"", receiver.getsockname())
    time.sleep(0.2)
    thread = threading.Thread(target=send_datagrams, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()
        subprocess.run(["tc", "qdisc", "del", "dev", f"v{node}", "root"], check=True)


def apply_rule(cluster, node, rule):
    """Replace the input rules of `node` by `rule`, which may be empty."""
    chain = f"chain input {{\ntype filter hook input priority 0;\n{rule}\n}}"
    text = f"flush ruleset\ntable ip faults {{\n{chain}\n}}\n"
    subprocess.run(cluster.build_command(node, "nft", "-f", "-"), input=text, text=True, check=True)


def log_state(cluster, load, since):
    status = cluster.get_status(timeout_s=10)
    log_event(
        f"{status['health']} {[text[:90] for text in status['problems'][:2]]}; "
        f"{load.count_stalled_requests()} requests stalled; longest {load.get_max_latency(since)}"
    )
