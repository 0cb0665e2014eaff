"""While a node truncates a closed file, its permission checks use the mode from before another node's chmod.

One process alternates the mode through mount A. After each chmod has returned, it calls access and open as
bob through mount B, where another process repeats truncate(2). --control leaves the truncations out.
"""
import collections
import os
import signal
import time
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_comparison
from harness.users import BOB_UID, UserProcess, call_as, get_outcome

FILE_SIZE = 5000


def repeat_truncation(path: Path) -> None:
    while True:
        if not IS_CONTROL:
            os.truncate(path, FILE_SIZE)
        time.sleep(0.001)


def is_openable(path: Path) -> bool:
    return get_outcome(lambda: os.close(os.open(path, os.O_RDONLY))) is None


def is_accessible(path: Path) -> bool:
    return os.access(path, os.R_OK, effective_ids=True)


def count_outcomes(changed_path: Path, checked_path: Path) -> collections.Counter[str]:
    counts: collections.Counter[str] = collections.Counter()
    os.setegid(BOB_UID)
    end_time = time.monotonic() + 20
    while time.monotonic() < end_time:
        for check in (is_openable, is_accessible):
            for mode in (0o644, 0o600):
                os.seteuid(0)
                changed_path.chmod(mode)
                os.seteuid(BOB_UID)
                is_granted = check(checked_path)
                is_correct = is_granted == (mode == 0o644)
                counts["correct" if is_correct else f"{check.__name__} is {is_granted} at {mode:o}"] += 1
    return counts


with LocalCluster(disk_size="256MiB") as cluster:
    first_path, second_path = cluster.mount("a") / "file", cluster.mount("b") / "file"
    first_path.write_bytes(bytes(FILE_SIZE))
    time.sleep(3)  # The kernel caches the entries of a directory that has not changed.
    truncator = UserProcess(0, repeat_truncation, second_path)
    outcome_counts = call_as(0, count_outcomes, first_path, second_path)
    os.kill(truncator.pid, signal.SIGKILL)
    truncator.wait_for_outcome()
    assert outcome_counts["correct"] > 0
    exit_with_comparison("only correct outcomes", dict(outcome_counts), len(outcome_counts) > 1)
