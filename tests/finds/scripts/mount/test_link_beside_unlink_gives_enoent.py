"""`link` of an existing file gives ENOENT while another process of the node removes another link of it.

With --replace, a rename removes that link. With --control, each worker has its own mount.
With --local, the workers use a local directory.
"""
import multiprocessing
import os
import random
import sys
import time

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

WORKER_COUNT, DURATION_S = 3, 15


def link_repeatedly(directory):
    """Returns the number of link calls, and of those that gave ENOENT."""
    directory.mkdir()
    deadline, call_count, failure_count = time.monotonic() + DURATION_S, 0, 0
    while time.monotonic() < deadline:
        call_count += 1
        try:
            os.link(directory.parent / "input", directory / "input")
        except FileNotFoundError:
            failure_count += 1
            continue
        if "--replace" in sys.argv:
            (directory / "new").touch()
            os.rename(directory / "new", directory / "input")
        os.unlink(directory / "input")
        time.sleep(random.random() * 0.02)
    return call_count, failure_count


with LocalCluster() as cluster:
    roots = [cluster.directory if "--local" in sys.argv else cluster.start_mount(f"mount{index}")
             for index in range(WORKER_COUNT if IS_CONTROL else 1)]
    (roots[0] / "input").write_text("never removed")
    with multiprocessing.Pool(WORKER_COUNT) as pool:
        directories = [roots[index % len(roots)] / f"job{index}" for index in range(WORKER_COUNT)]
        counts = pool.map_async(link_repeatedly, directories).get(DURATION_S + 60)
    total_call_count, total_failure_count = map(sum, zip(*counts))
    print(f"expected no ENOENT in {total_call_count} link calls, got {total_failure_count}")
exit_with_verdict(total_failure_count != 0)
