"""`fsck` reports that copies differ, and exits with 1, while writes are in transit on a slow link.

A job writes with 96 MiB in flight. One server's link then falls to 20 Mbit/s. --control keeps that link fast.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from harness.namespace_cluster import enter_private_namespaces
from harness.script import IS_CONTROL, MIB, exit_with_comparison, make_data
from linked_cluster import MANUAL_MIGRATION, LinkedCluster

enter_private_namespaces()
DATA = make_data(0, MIB)

with LinkedCluster(4, (512,), MANUAL_MIGRATION) as cluster:
    outputs = []
    for round_index in range(3):
        cluster.limit_link("storage-0", 10_000)
        time.sleep(7)
        end_time = time.monotonic() + 4

        def overwrite_file(index: int) -> None:
            with client.open(f"/{round_index}-{index}", "w") as file:
                while time.monotonic() < end_time:
                    file.write_at(0, DATA)

        with cluster.connect_client(timeout_s=90) as client, ThreadPoolExecutor(96) as executor:
            results = executor.map(overwrite_file, range(96))
            time.sleep(3)
            if not IS_CONTROL:
                cluster.limit_link("storage-0", 20)
            outputs.append(cluster.log_command("fsck", "--quick")[1])
            list(results)
        if " differ" in outputs[-1]:
            break
    cluster.wait_until_healthy()
    cluster.run("fsck")
    differences = [line for output in outputs for line in output.splitlines() if line.endswith(" differ")]
    exit_with_comparison("no differing copies, as after the writes", differences, differences)
