"""A reader that follows a sequential writer gets zeros if a third client overwrites old data and calls fsync.

The overwrite stores the same byte, below the acknowledged size. No fault is injected. --control omits the
fsync. --library uses library clients, --header overwrites only byte 0, --close replaces fsync with close.
"""
import os
import random
import signal
import sys
import threading
import time

from harness import library_client as binding
from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces

IS_HEADER = "--header" in sys.argv
WRITE_SIZE, WRITE_COUNT = (1 << 19, 2) if IS_HEADER else (4 << 20, 10)


class MountFile:
    def __init__(self, path, flags):
        self.descriptor = os.open(path, os.O_RDONLY if flags == binding.READ else os.O_WRONLY | os.O_CREAT)

    def read_at(self, offset, length):
        return os.pread(self.descriptor, length, offset)

    def write_at(self, offset, data):
        assert os.pwrite(self.descriptor, data, offset) == len(data)

    def sync_data(self):
        os.fsync(self.descriptor)

    def close(self):
        os.close(self.descriptor)


def run_round(open_file, path):
    """Return the offset and the zero count of each read that returned zeros."""
    writer = open_file(0, path, binding.WRITE | binding.CREATE)
    writer.write_at(0, b"x" * WRITE_SIZE)
    reader, sizes, zero_reads = open_file(2, path, binding.READ), [WRITE_SIZE], []

    def write_sequentially():
        while len(sizes) < WRITE_COUNT:
            time.sleep(0.05)
            writer.write_at(sizes[-1], b"x" * WRITE_SIZE)
            sizes.append(sizes[-1] + WRITE_SIZE)

    def overwrite_old_bytes():
        file = open_file(1, path, binding.WRITE)
        while len(sizes) < WRITE_COUNT:
            file.write_at(0 if IS_HEADER else random.randrange(sizes[-1]), b"x")
            if "--close" in sys.argv:
                file.close()
                file = open_file(1, path, binding.WRITE)
            elif "--control" not in sys.argv:
                file.sync_data()
        file.close()

    threads = [threading.Thread(target=function) for function in (write_sequentially, overwrite_old_bytes)]
    for thread in threads:
        thread.start()
    offset, deadline = 0, time.monotonic() + 60
    while offset < WRITE_SIZE * WRITE_COUNT and time.monotonic() < deadline:
        data = reader.read_at(offset, WRITE_SIZE)
        if 0 in data:
            zero_reads.append((offset + data.index(0), data.count(0)))
        offset += len(data)
        if len(data) < WRITE_SIZE:
            time.sleep(random.uniform(0, 0.2))
    for thread in threads:
        thread.join()
    writer.close()
    assert reader.read_at(0, offset + 1) == b"x" * offset, "the final contents differ"
    reader.close()
    return zero_reads


def main():
    enter_private_namespaces()
    disk_options = ", model = { bandwidth_mib_s = 128, seek_ms = 4.5, flush_ms = 1 }"
    with NamespaceCluster(4, 3, disk_options=disk_options, uses_tmpfs=True) as cluster:
        assert cluster.try_run("layout", "set", "/", "--stripe-unit", "64KiB")[0] == 0
        is_library = "--library" in sys.argv
        clients = [binding.Client(cluster.config_path) if is_library else cluster.start_mount(node)
                   for node in cluster.client_nodes]

        def open_file(index, path, flags):
            client = clients[index]
            return client.open_file(path, flags) if is_library else MountFile(f"{client}{path}", flags)

        def pause_servers():
            while time.monotonic() < deadline:
                server = random.choice(cluster.storage_nodes)
                for signal_number in (signal.SIGSTOP, signal.SIGCONT):
                    cluster.send_signal(signal_number, server)
                    time.sleep(0.3)

        results, deadline = [], time.monotonic() + 30
        if "--pause" in sys.argv:
            threading.Thread(target=pause_servers).start()
        while time.monotonic() < deadline:
            results.append(run_round(open_file, f"/output{len(results)}"))
            cluster.try_run("rm", f"/output{len(results) - 1}")
    print("expected: no zeros, because only b'x' is written, sequentially")
    print(f"got: zeros in {sum(map(bool, results))} of {len(results)} files: {sum(results, [])[:5]}")
    return int(any(results))


if __name__ == "__main__":
    sys.exit(main())
