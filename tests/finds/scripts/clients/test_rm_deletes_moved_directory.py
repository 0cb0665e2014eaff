"""`fairfs rm -r` deletes the contents of a directory that `fairfs mv` has moved out of the tree.

The test waits until rm has started, moves one directory to /home, and verifies there that it is complete.
rm then empties it. With --control, it is moved before rm starts.
"""
import subprocess
import sys
import time

from harness.build import PROGRAM
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, report_difference

import fairfs

DIRECTORY_COUNT = 800
FILE_COUNT = 10

with LocalCluster(disk_size="512MiB") as cluster:
    source = cluster.directory / "scratch"
    for directory_index in range(DIRECTORY_COUNT):
        (source / f"run{directory_index}").mkdir(parents=True)
        for file_index in range(FILE_COUNT):
            (source / f"run{directory_index}" / str(file_index)).write_text("acknowledged")
    cluster.run("put", "-r", source, "/scratch", timeout_s=240)
    cluster.run("mkdir", "/home")
    client = fairfs.Client()
    inode_count = client.get_usage().file_count

    def move_directory():
        """Move one directory, and return its new path in a list if it is complete after the move."""
        name = next(name for name in client.list_directory("/scratch") if name.startswith("run4"))
        cluster.run("mv", f"/scratch/{name}", "/home")
        return [f"/home/{name}"] if len(client.list_directory(f"/home/{name}")) == FILE_COUNT else []

    moved_paths = move_directory() if IS_CONTROL else []
    remover = subprocess.Popen([PROGRAM, "rm", "-r", "/scratch"])
    if not IS_CONTROL:
        while client.get_usage().file_count == inode_count and remover.poll() is None:
            time.sleep(0.005)
        moved_paths = move_directory()
    print(f"rm exited with {remover.wait(timeout=240)}")
    actual = {path: len(client.list_directory(path)) for path in moved_paths}
sys.exit(report_difference("files in the moved directory", dict.fromkeys(moved_paths, FILE_COUNT), actual))
