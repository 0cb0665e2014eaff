"""A library client polls a file that a mount stores to through a mapping. --control omits the one msync."""
import mmap
import multiprocessing
import os
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_verdict

SIZE = 16 * MIB
DURATION_S = 18


def run_writer(path, ready):
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), SIZE) as mapping:
        mapping[:] = b"a" * SIZE
        if not IS_CONTROL:
            mapping.flush()
        ready.set()
        deadline, count = time.monotonic() + DURATION_S, 0
        while time.monotonic() < deadline:
            count += 1
            mapping[::stride] = bytes([count % 251]) * (SIZE // stride)
            time.sleep(0.01)
        print(f"writer: {count} passes")


stride = int(os.environ.get("STRIDE", 64))
with LocalCluster(disk_size="512MiB") as cluster:
    mounts = [cluster.start_mount(name) for name in "ab"]
    (mounts[0] / "data").write_bytes(bytes(SIZE))
    ready = multiprocessing.Event()
    writer = multiprocessing.Process(target=run_writer, args=(mounts[0] / "data", ready))
    writer.start()
    ready.wait(30)
    if "--mount" in sys.argv:
        reader = open(mounts[1] / "data", "rb", buffering=0)
    else:
        reader = cluster.connect_client().open("/data", "r")
    deadline, times = time.monotonic() + DURATION_S - 1, []
    while (start_time := time.monotonic()) < deadline:
        reader.seek(0)
        reader.read(int(os.environ.get("READ_SIZE", SIZE)))
        times.append(round(time.monotonic() - start_time, 3))
        time.sleep(0.1)
    print(f"reader: {len(times)} reads, median {sorted(times)[len(times) // 2]} s, max {max(times)} s, "
          f"last {times[-3:]}; expected under 2 s")
    reader.close()
    writer.join(30)
    print(*cluster.read_log("a").splitlines()[-3:], sep="\n")
exit_with_verdict(max(times) > 2)
