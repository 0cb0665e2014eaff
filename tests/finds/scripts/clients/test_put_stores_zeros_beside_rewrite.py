"""`put -r` stores zeros for a source file that another program truncates and writes again meanwhile.

With --control, that program overwrites the files without truncating them.
"""
import subprocess
import threading
import time

from harness.build import PROGRAM, create_file_system
from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, MIB, exit_with_comparison

DATA = b"x" * (5 * MIB)
DURATION_S = 10
LINK_COUNT = 7


def rewrite_file(path, end_time):
    while time.monotonic() < end_time:
        with open(path, "r+b" if IS_CONTROL else "wb", buffering=0) as file:
            file.write(DATA)
        time.sleep(0.004)


with LocalCluster(disk_size="1GiB") as cluster:
    filesystem = create_file_system()
    source = cluster.directory / "source"
    source.mkdir()
    (source / "state").write_bytes(DATA)
    for index in range(LINK_COUNT):
        (source / f"link{index}").hardlink_to(source / "state")
    end_time = time.monotonic() + DURATION_S
    writer = threading.Thread(target=rewrite_file, args=(source / "state", end_time))
    writer.start()
    copy_count = zero_count = 0
    while time.monotonic() < end_time and not zero_count:
        # The command may fail because a file shrinks, but what it has stored must be right.
        subprocess.run([PROGRAM, "put", "-r", f"{source}/.", "/run"], capture_output=True, timeout=120)
        for path in filesystem.find("/run"):
            copy_count += 1
            zero_count += filesystem.cat_file(path).count(0)
    writer.join()
    exit_with_comparison("no zeros", f"{zero_count} in {copy_count} copies", zero_count > 0)
