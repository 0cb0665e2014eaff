"""While another process writes and renames a file, fsspec reports its directory as missing or empty.

`fairfs put -r` runs in a loop, and replaces 32 small files in /runs/data. The 20 other files there never
change. With --control, it writes to another directory.
"""
import subprocess
import sys
import threading
import time

from harness.build import PROGRAM, create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

DURATION_S = 10
FILE_COUNT = 20


def run_uploads(source, destination, stop_event):
    while not stop_event.is_set():
        subprocess.run([PROGRAM, "put", "-r", f"{source}/.", destination], check=True, timeout=60)


def count_stable_files(paths):
    return sum(path.endswith(".nc") for path in paths)


def count_failures(is_correct):
    """Return the number of calls of `is_correct` in DURATION_S that returned False, and of all calls."""
    results = []
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        results.append(is_correct())
    return results.count(False), len(results)


with LocalCluster(disk_size="512MiB") as cluster:
    file_system = create_file_system()
    file_system.pipe({f"/runs/data/{index}.nc": b"acknowledged" for index in range(FILE_COUNT)})
    file_system.mkdir("/other")
    source = cluster.directory / "local" / "logs"
    source.mkdir(parents=True)
    for index in range(32):
        (source / f"{index}.log").write_text("running\n")

    def check_ls():
        try:
            return (
                count_stable_files(entry["name"] for entry in file_system.ls("/runs/data", detail=True))
                == FILE_COUNT
            )
        except FileNotFoundError:
            return False

    def check_copy():
        file_system.copy("/runs", "/backup", recursive=True)
        copied_paths = file_system.find("/backup")
        file_system.rm("/backup", recursive=True)
        return count_stable_files(copied_paths) == FILE_COUNT

    checks = {
        "ls(detail=True) calls that raise FileNotFoundError": check_ls,
        "glob('/runs/data/*.nc') calls that omit the files": (
            lambda: len(file_system.glob("/runs/data/*.nc")) == FILE_COUNT
        ),
        "successful copy(recursive=True) calls that omit the files": check_copy,
    }
    stop_event = threading.Event()
    destination = "/other" if IS_CONTROL else "/runs/data"
    uploader = threading.Thread(target=run_uploads, args=(source, destination, stop_event))
    uploader.start()
    failures = []
    try:
        for name, is_correct in checks.items():
            failure_count, call_count = count_failures(is_correct)
            failures.append(report_difference(f"{name}, of {call_count}", 0, failure_count))
    finally:
        stop_event.set()
        uploader.join()
sys.exit(any(failures))
