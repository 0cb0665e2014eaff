"""The kernel's counters of block devices, which show a system's flushes and its cache misses."""
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

SAMPLE_INTERVAL_S = 0.02
SECTOR_SIZE = 512


class Counters(NamedTuple):
    read_bytes: int
    written_bytes: int
    flush_count: int


def read_counters(devices: list[Path]) -> Counters:
    """Return the sums over `devices`. Linux's Documentation/block/stat.rst describes the fields."""
    rows = [map(int, Path("/sys/block", device.name, "stat").read_text().split()) for device in devices]
    sums = [sum(column) for column in zip(*rows)]
    return Counters(sums[2] * SECTOR_SIZE, sums[6] * SECTOR_SIZE, sums[15])


class CounterHistory:
    """Samples the counters of `devices` until `stack` closes."""

    def __init__(self, stack: ExitStack, devices: list[Path]) -> None:
        self.samples: list[tuple[float, Counters]] = []
        stopped = threading.Event()

        def collect_samples() -> None:
            while not stopped.wait(SAMPLE_INTERVAL_S):
                self.samples.append((time.time(), read_counters(devices)))

        thread = threading.Thread(target=collect_samples)
        thread.start()
        stack.callback(thread.join)
        stack.callback(stopped.set)

    def get_increase(self, start_time: float, end_time: float) -> Counters:
        first, last = self._find_nearest(start_time), self._find_nearest(end_time)
        return Counters(*(after - before for before, after in zip(first, last)))

    def _find_nearest(self, unix_time: float) -> Counters:
        return min(self.samples, key=lambda sample: abs(sample[0] - unix_time))[1]
