"""Ctrl-C does not cancel an fsspec `cat` of several files, which is how Zarr reads chunks.

The storage servers are paused. With --control, the call reads one file.
"""
import signal
import subprocess
import sys
import time

from cluster_support import IS_CONTROL, create_file_system, report_result, start_cluster

TIMEOUT_S = 10
READER = """
import sys
from fairfs.filesystem import FairfsFileSystem

file_system = FairfsFileSystem()
print("ready", flush=True)
try:
    file_system.cat(sys.argv[1:])
except KeyboardInterrupt:
    print("KeyboardInterrupt")
"""

signal.signal(signal.SIGINT, signal.default_int_handler)  # A background shell job would pass on SIG_IGN.
with start_cluster() as cluster:
    paths = ["/0.0"] if IS_CONTROL else ["/0.0", "/0.1"]
    create_file_system().pipe(dict.fromkeys(paths, b"chunk"))
    with cluster.pause_daemons("storage-*"):
        reader = subprocess.Popen([sys.executable, "-c", READER, *paths], stdout=subprocess.PIPE, text=True)
        reader.stdout.readline()
        time.sleep(1)
        reader.send_signal(signal.SIGINT)
        try:
            result = reader.communicate(timeout=TIMEOUT_S)[0].strip()
        except subprocess.TimeoutExpired:
            result = f"still in the call after {TIMEOUT_S} s"
            reader.kill()
            reader.wait()
sys.exit(report_result("the reader after SIGINT", "KeyboardInterrupt", result))
