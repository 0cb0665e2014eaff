"""A signal handler that raises during Python's open or close leaves the file open until the process exits.

The control's handler does not raise.
"""
import gc
import random
import signal
import sys
import time

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

is_armed = False


def handle_alarm(*_):
    if is_armed and not IS_CONTROL:
        raise KeyboardInterrupt


with SharedCluster() as cluster:
    import fairfs

    client = fairfs.Client(timeout_s=60)
    client.make_directory("/files")
    signal.signal(signal.SIGALRM, handle_alarm)
    for index in range(200):
        try:
            is_armed = True
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 0.01))
            with client.open(f"/files/{index}", "w"):
                pass
            is_armed = False
        except KeyboardInterrupt:
            is_armed = False
    signal.setitimer(signal.ITIMER_REAL, 0)
    gc.collect()
    time.sleep(10)
    open_count = sum(not attributes.is_size_exact for attributes in client.list_directory("/files").values())
    print(f"expected: no file has a writer 10 s later; got: {open_count} of 200")
sys.exit(report_verdict(open_count != 0))
