"""After two SIGINTs within 20 ms, a Python call raises while the library still uses its buffer.

The read then copies into freed memory. With --control, the process gets one SIGINT.
"""
import signal
import subprocess
import sys
import time

from cluster_support import IS_CONTROL, report_result, start_cluster

import fairfs

TRIAL_COUNT = 25
SIZE = 96 << 20
READER = f"""
import time
import fairfs

file = fairfs.Client().open("/data")
print("ready", flush=True)
try:
    try:
        while True:
            file.read_at(0, {SIZE})
    except KeyboardInterrupt:
        pass
    time.sleep(0.3)
except KeyboardInterrupt:
    pass
"""


def run_interrupted(program, trial):
    process = subprocess.Popen(
        [sys.executable, "-c", program], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    process.stdout.readline()
    time.sleep(0.05 + 0.011 * trial)
    process.send_signal(signal.SIGINT)
    if not IS_CONTROL:
        time.sleep(0.002)
        process.send_signal(signal.SIGINT)
    return process.wait(timeout=60)


signal.signal(signal.SIGINT, signal.default_int_handler)  # A background shell job would pass on SIG_IGN.
with start_cluster(disk_size="768MiB"):
    with fairfs.Client().open("/data", "w") as file:
        file.write_at(0, b"A" * SIZE)
    crash_count = sum(run_interrupted(READER, trial) == -signal.SIGSEGV for trial in range(TRIAL_COUNT))
sys.exit(report_result(f"readers, of {TRIAL_COUNT}, that died of SIGSEGV", 0, crash_count))
