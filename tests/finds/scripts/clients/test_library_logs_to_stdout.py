"""libfairfs writes its warning about an expired session to the application's standard output.

A program copies a file to its standard output and is suspended for 25 s, as by Ctrl-Z or `scontrol suspend`.
It exits with 0, and its output contains a log line. With --control, it is suspended for 5 s.
"""
import os
import signal
import subprocess
import sys
import time

from cluster_support import IS_CONTROL, report_result, start_cluster

import fairfs

READER = """
import sys, time
import fairfs

with fairfs.Client().open("/data") as file:
    print("ready", file=sys.stderr, flush=True)
    while data := file.read(1 << 16):
        sys.stdout.buffer.write(data)
        time.sleep(0.1)
"""

with start_cluster() as cluster:
    expected = os.urandom(8 << 20)
    with fairfs.Client().open("/data", "w") as file:
        file.write(expected)
    output_path = cluster.directory / "output"
    with open(output_path, "wb") as output:
        reader = subprocess.Popen([sys.executable, "-c", READER], stdout=output, stderr=subprocess.PIPE)
    reader.stderr.readline()
    time.sleep(1)
    reader.send_signal(signal.SIGSTOP)
    time.sleep(5 if IS_CONTROL else 25)
    reader.send_signal(signal.SIGCONT)
    error_output = reader.communicate(timeout=120)[1]
    actual = output_path.read_bytes()
print(f"exit status {reader.returncode}, standard error {error_output!r}")
if actual != expected:
    offset = len(os.path.commonprefix([actual, expected]))
    print(f"at offset {offset}: {actual[offset:offset + len(actual) - len(expected)]!r}")
sys.exit(
    report_result(
        "(length, is equal) of the output", (len(expected), True), (len(actual), actual == expected)
    )
)
