"""B2, M2: after an election, a mount caches pages beside a library writer that still skips its notices.

The new leader omits its grace period for writers if the first page of 8,192 sessions has no active one. The
trigger is a burst of short-lived clients before the leader dies and the writer loses the metadata servers.
--control runs 4,000 of them instead of 32,000.
"""
import os
import struct
import subprocess
import sys
import threading
import time

import library_client as binding
from namespace_cluster import enter_private_namespaces
from tmpfs_cluster import TmpfsCluster

PROCESS_COUNT = 16
ATTEMPT_COUNT = 10
SHORT_LIVED_CLIENTS = """
import contextlib, sys
import library_client as binding
for _ in range(int(sys.argv[2])):
    client = binding.Client(sys.argv[1])
    with contextlib.suppress(OSError):
        client.make_directory("/output")
    binding.library.fairfs_disconnect(client._pointer)
"""


def run_attempt(name):
    """Return (value read, value acknowledged before the read, age in seconds) for each stale read."""
    mount = cluster.add_mount("c1")
    with cluster.use_network_of("c0"):
        client = binding.Client(cluster.config_path)
    writer = client.open_file(f"/{name}", binding.WRITE | binding.CREATE)
    writer.write_at(0, bytes(8192))
    acknowledgement_times, stale_reads, is_stopped = [0], [], threading.Event()

    def write_values():
        while not is_stopped.wait(0.005):
            writer.write_at(0, struct.pack("<Q", len(acknowledgement_times)))
            acknowledgement_times.append(time.monotonic())

    def read_values():
        reader, sink = os.open(mount / name, os.O_RDONLY), os.memfd_create("sink")
        while not is_stopped.wait(0.002):
            expected, start_time = len(acknowledgement_times) - 1, time.monotonic()
            os.lseek(sink, 0, os.SEEK_SET)
            os.sendfile(sink, reader, 0, 8)
            value = struct.unpack("<Q", os.pread(sink, 8, 0))[0]
            if value < expected:
                stale_reads.append((value, expected, round(start_time - acknowledgement_times[value + 1], 3)))
        os.close(reader), os.close(sink)

    leader = cluster.find_leader()
    threads = [threading.Thread(target=write_values), threading.Thread(target=read_values)]
    threads[0].start()
    time.sleep(1)
    if "--without-partition" not in sys.argv:
        cluster.cut_links(["c0"], cluster.metadata_nodes)
    cluster.kill_processes(leader)
    threads[1].start()
    time.sleep(4)
    cluster.restore_links()
    is_stopped.set()
    for thread in threads:
        thread.join(60)
    cluster.start_daemon(leader)
    writer.close()
    binding.library.fairfs_disconnect(client._pointer)
    subprocess.run(["umount", mount], check=True, timeout=30)
    cluster.processes.pop("c1").wait(30)
    return stale_reads


enter_private_namespaces()
with TmpfsCluster(3, 6, "64MiB") as cluster:
    client_count = 4000 if "--control" in sys.argv else 32000
    processes = [
        subprocess.Popen(
            cluster.build_command(
                f"c{2 + index % 4}",
                sys.executable,
                "-c",
                SHORT_LIVED_CLIENTS,
                cluster.config_path,
                client_count // PROCESS_COUNT,
            ),
            cwd=sys.path[0],
        )
        for index in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.wait(200)
    cluster.log_event(f"{client_count} clients have connected, called mkdir and disconnected")
    for number in range(ATTEMPT_COUNT):
        stale_reads = run_attempt(f"file-{number}")
        cluster.log_event(
            f"election {number}: expected no stale read; got {len(stale_reads)}: {stale_reads[-1:]}"
        )
        if stale_reads:
            break
        cluster.wait_until_healthy(30)
sys.exit(bool(stale_reads))
