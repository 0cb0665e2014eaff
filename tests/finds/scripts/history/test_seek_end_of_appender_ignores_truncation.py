"""After another mount's truncation, SEEK_END on a mount that only appends gives the old size plus its append.

No fault is needed. --grow makes the other mount append instead. --control truncates through the appender's
mount.
"""
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness.namespace_cluster import NamespaceCluster, enter_private_namespaces
from harness.script import START_TIME


def run_case(index):
    name, wrong = f"log{index}", []
    reader = os.open(second_mount / name, os.O_RDONLY)
    while time.monotonic() < deadline:
        os.truncate(second_mount / name, 1000 if "--grow" in sys.argv else 340733)
        appender = os.open(first_mount / name, os.O_WRONLY | os.O_APPEND)
        time.sleep(random.choice([0, 0.1, 1.4]))
        if "--grow" in sys.argv:
            with open(second_mount / name, "ab") as other:
                other.write(b"a" * 6397)
        else:
            os.truncate((first_mount if "--control" in sys.argv else second_mount) / name, 7397)
        time.sleep(random.choice([0, 0.1, 1.5]))
        os.write(appender, b"b" * 5832)
        time.sleep(random.choice([0, 0.06]))
        if (size := os.lseek(appender, 0, os.SEEK_END)) != 13229:
            wrong.append(
                (size, os.lseek(appender, 0, os.SEEK_END), round(time.monotonic() - START_TIME, 1))
            )
        os.close(appender)
        case_times.append(time.monotonic())
    os.close(reader)
    return wrong


enter_private_namespaces()
with NamespaceCluster(2, 2, "128MiB", uses_tmpfs=True) as cluster:
    first_mount, second_mount, case_times = cluster.start_mount("c0"), cluster.start_mount("c1"), []
    for index in range(60):
        (second_mount / f"log{index}").write_bytes(b"a")
    deadline = time.monotonic() + 15
    with ThreadPoolExecutor(60) as pool:
        results = pool.map(run_case, range(60))
        wrong = sum(results, [])
    print(
        f"expected 13229 in {len(case_times)} cases; got {len(wrong)} wrong (size, second attempt, time):"
        f" {wrong[:6]}"
    )
sys.exit(bool(wrong))
