"""fsspec's mv into a directory deletes files that it has not copied, if a temporary file vanishes during its
listing.

Another process writes and removes temporary files in the source. The file result.nc there never changes.
With --control, that process uses another directory.
"""
import contextlib
import multiprocessing
import sys
import time

from harness.build import create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

import fairfs

DURATION_S = 40
WRITER_COUNT = 4


def write_temporary_files(path, stop_event):
    client = fairfs.Client()
    while not stop_event.is_set():
        with contextlib.suppress(FileNotFoundError), client.open(path, "w") as file:
            file.write(b"temporary")
            client.unlink(path)
        time.sleep(0.002)


with LocalCluster(disk_size="512MiB"):
    file_system = create_file_system()
    file_system.mkdir("/other")
    stop_event = multiprocessing.Event()
    paths = [f"{'/other' if IS_CONTROL else '/run'}/{index}.tmp" for index in range(WRITER_COUNT)]
    writers = [
        multiprocessing.Process(target=write_temporary_files, args=(path, stop_event), daemon=True)
        for path in paths
    ]
    for writer in writers:
        writer.start()
    move_count, losses = 0, []
    deadline = time.monotonic() + DURATION_S
    while time.monotonic() < deadline and len(losses) < 3:
        move_count += 1
        destination = f"/archive/{move_count}/"
        file_system.makedirs(destination)
        file_system.pipe_file("/run/result.nc", b"acknowledged")
        try:
            file_system.mv("/run", destination, recursive=True)
            outcome = "success"
        except OSError as error:
            outcome = type(error).__name__
        is_copied = any(path.endswith("result.nc") for path in file_system.find(destination))
        if not is_copied and not file_system.exists("/run/result.nc"):
            losses.append(outcome)
    stop_event.set()
    for writer in writers:
        writer.join(60)
sys.exit(
    report_difference(
        f"outcomes of the moves, of {move_count}, after which result.nc exists nowhere", [], losses
    )
)
