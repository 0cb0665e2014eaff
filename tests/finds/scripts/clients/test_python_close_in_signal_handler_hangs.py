"""A SIGTERM handler that closes a File deadlocks if the signal arrives during a call on that file.

With --control, the signal arrives while the main thread sleeps between two writes.
"""
import signal
import subprocess
import sys
import time

from cluster_support import IS_CONTROL, report_result, start_cluster

TRIAL_COUNT = 3
TIMEOUT_S = 10
WRITER = """
import signal, sys, time
import fairfs

file = fairfs.Client(timeout_s=2).open("/checkpoint", "w")

def handle_termination(signal_number, frame):
    file.close()
    sys.exit(0)

signal.signal(signal.SIGTERM, handle_termination)
data = bytes(1 << 20)
file.write_at(0, data)
print("ready", flush=True)
while True:
    time.sleep(float(sys.argv[1]))
    file.write_at(0, data)
"""


def run_writer():
    writer = subprocess.Popen(
        [sys.executable, "-c", WRITER, "5" if IS_CONTROL else "0"], stdout=subprocess.PIPE
    )
    writer.stdout.readline()
    time.sleep(0.2)
    writer.send_signal(signal.SIGTERM)
    try:
        return f"exit {writer.wait(timeout=TIMEOUT_S)}"
    except subprocess.TimeoutExpired:
        writer.kill()
        writer.wait()
        return f"running after {TIMEOUT_S} s"


with start_cluster():
    results = [run_writer() for _ in range(TRIAL_COUNT)]
sys.exit(report_result("the writer after SIGTERM", ["exit 0"] * TRIAL_COUNT, results))
