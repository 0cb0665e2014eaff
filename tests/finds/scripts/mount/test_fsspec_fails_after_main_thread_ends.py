"""Zarr writes through fsspec fail in a thread that outlives the main thread, and in an exit handler.

With --control, the write ends before the main thread does.
"""
import subprocess
import sys

import zarr

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

PROGRAM = """
import atexit, sys, threading, time, fsspec, zarr
from fairfs.filesystem import FairfsFileSystem
fsspec.register_implementation("fairfs", FairfsFileSystem, clobber=True)
url, mode = sys.argv[1:]
array = zarr.open_array(url, "w", shape=(40,), chunks=(10,), dtype="i4", fill_value=0)
def save_array():
    time.sleep(0.5)
    array[:] = 1
if mode == "thread":
    threading.Thread(target=save_array).start()
elif mode == "atexit":
    atexit.register(save_array)
else:
    save_array()
"""

with LocalCluster() as cluster:
    mount = cluster.start_mount("mount")
    environment = cluster.environment
    totals = []
    for prefix in (f"file://{mount}/", "fairfs://"):
        for mode in ["direct"] if IS_CONTROL else ["thread", "atexit"]:
            name = f"array{len(totals)}"
            result = subprocess.run([sys.executable, "-c", PROGRAM, prefix + name, mode], env=environment,
                                    capture_output=True, text=True, timeout=90)
            totals.append(zarr.open_array(str(mount / name), "r")[:].sum())
            print(f"{prefix[:6]} {mode}: expected the sum 40, got {totals[-1]}; status {result.returncode}",
                  *result.stderr.splitlines()[-1:])
exit_with_verdict(set(totals) != {40})
