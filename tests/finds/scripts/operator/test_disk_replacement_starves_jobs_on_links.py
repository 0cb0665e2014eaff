"""On full links, the repair of a server with many disks ignores the weights and stalls writes for seconds.

Five servers have 24 disks and 100 Mbit/s each. A job of weight 100 overwrites with 4 MiB in flight, and
system.repair has weight 0.001. Server 0 gets blank disks, or is drained with --drain.
--check-rate also requires that the job keeps three quarters of its rate.
--control gives each server one disk, and so one repair window.
"""
import random
import sys
import threading
import time

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from linked_cluster import MANUAL_MIGRATION, LinkedCluster

enter_private_namespaces()
DISK_SIZES_MIB = (1536,) if IS_CONTROL else (96,) * 24
WRITE_SIZE = MIB // 4
MAX_LATENCY_S = 4  # Twice the promised bound.

with LinkedCluster(5, DISK_SIZES_MIB, MANUAL_MIGRATION) as cluster:
    contents = {f"/file-{index}": make_data(index, 20 * MIB) for index in range(20)}
    cluster.write_files(contents)
    cluster.run("job", "set", "model", "--weight", 100)
    cluster.run("job", "set", "system.repair", "--weight", 0.001)
    for node in cluster.storage_nodes:
        cluster.limit_link(node, 100)
    samples, stop_event = [], threading.Event()
    with cluster.connect_client(job="model", timeout_s=60) as client:
        files = [client.open(path, "r+") for path in contents]

        def overwrite_files() -> None:
            data = make_data("overwrite", WRITE_SIZE)
            while not stop_event.is_set():
                start_time = time.monotonic()
                random.choice(files).write_at(random.randrange(20 * MIB // WRITE_SIZE) * WRITE_SIZE, data)
                samples.append((start_time, time.monotonic()))

        threads = [threading.Thread(target=overwrite_files) for _ in range(16)]
        for thread in threads:
            thread.start()
        time.sleep(13)
        trigger_time = time.monotonic()
        if "--drain" in sys.argv:
            cluster.start_command("drain", "disk", "drain", "--server", 0)
        else:
            cluster.wipe("storage-0")
            cluster.start_daemon("storage-0")
        time.sleep(25)
        stop_event.set()
        for thread in threads:
            thread.join()
        for file in files:
            file.close()

    def compute_rate_mib_s(begin_time: float) -> float:
        return sum(begin_time <= end < begin_time + 10 for _, end in samples) * WRITE_SIZE / MIB / 10

    earlier_latency_s = max(end - start for start, end in samples if end < trigger_time)
    assert earlier_latency_s < MAX_LATENCY_S, "the machine is too busy"
    # The failover may delay the writes that start earlier.
    latency_s = max(end - start for start, end in samples if start > trigger_time + 3)
    earlier_rate_mib_s = compute_rate_mib_s(trigger_time - 10)
    rate_mib_s = compute_rate_mib_s(trigger_time + 3)
    exit_with_comparison(
        f"about {earlier_rate_mib_s:.1f} MiB/s and at most {earlier_latency_s:.1f} s for a write, as before",
        f"{rate_mib_s:.1f} MiB/s, and a write took {latency_s:.1f} s",
        latency_s > MAX_LATENCY_S or ("--check-rate" in sys.argv and rate_mib_s < 0.75 * earlier_rate_mib_s),
    )
