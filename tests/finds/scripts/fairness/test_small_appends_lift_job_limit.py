"""A job that appends short lines to log files exceeds its `--limit` with its other requests.

--control writes the lines at explicit offsets. --read makes the other requests reads.
"""
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.configured_cluster import ConfiguredCluster
from harness.script import IS_CONTROL, KIB, MIB, exit_with_comparison

LIMIT_MIB_S, BLOCK_SIZE, BLOCK_COUNT = 4, 256 * KIB, 16
BULK_COUNT, LOGGER_COUNT = int(os.environ.get("BULK_COUNT", 16)), int(os.environ.get("LOGGER_COUNT", 8))
WARM_UP_S, DURATION_S = 10, 40
LINE = b"x" * 99 + b"\n"

with ConfiguredCluster(1) as cluster:
    for _ in range(4):
        cluster.add_server([2048])
    cluster.bootstrap()
    cluster.run("job", "set", "limited", "--limit", f"{LIMIT_MIB_S}MiB")
    with cluster.connect_client() as client:
        for index in range(BULK_COUNT):
            with client.open(f"/data-{index}", "w") as file:
                file.write_at(0, os.urandom(BLOCK_COUNT * BLOCK_SIZE))
    start_time = time.monotonic()
    completions = []

    def transfer_blocks(index: int) -> None:
        with cluster.connect_client(job="limited") as client, client.open(f"/data-{index}", "r+") as file:
            while time.monotonic() < start_time + DURATION_S:
                offset = random.randrange(BLOCK_COUNT) * BLOCK_SIZE
                if "--read" in sys.argv:
                    file.read_at(offset, BLOCK_SIZE)
                else:
                    file.write_at(offset, bytes(BLOCK_SIZE))
                completions.append(time.monotonic() - start_time)

    def write_lines(index: int) -> int:
        line_count = 0
        with cluster.connect_client(job="limited") as client, client.open(f"/log-{index}", "w") as file:
            while time.monotonic() < start_time + DURATION_S:
                file.write_at(line_count * len(LINE), LINE) if IS_CONTROL else file.append(LINE)
                line_count += 1
        return line_count

    with ThreadPoolExecutor(BULK_COUNT + LOGGER_COUNT) as executor:
        bulk = executor.map(transfer_blocks, range(BULK_COUNT))
        print("lines:", sum(executor.map(write_lines, range(LOGGER_COUNT))))
        list(bulk)
    rates = [
        round(sum(begin <= moment < begin + 10 for moment in completions) * BLOCK_SIZE / MIB / 10, 2)
        for begin in range(WARM_UP_S, DURATION_S, 10)
    ]
    exit_with_comparison(
        f"at most {LIMIT_MIB_S} MiB/s",
        f"{rates} MiB/s in windows of 10 s",
        sum(rates) / len(rates) > 1.2 * LIMIT_MIB_S,
    )
