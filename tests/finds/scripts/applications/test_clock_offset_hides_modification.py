"""A write from a node whose clock is 5 s behind changes neither mtime nor ctime, even after fsync and close.

`rsync -a` then never copies the new contents. The manual allows wall clocks to differ by a few minutes.
Only the wall clock of one mount process is shifted, with shift_wall_clock.c. The control uses an offset of 0.
"""
import os
import subprocess
import time
from pathlib import Path

from harness.local_cluster import LocalCluster
from harness.script import IS_CONTROL, exit_with_verdict

with LocalCluster() as cluster:
    login_node = cluster.start_mount("login")
    library_path = cluster.directory / "shift_wall_clock.so"
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            f"-DWALL_CLOCK_OFFSET_S={0 if IS_CONTROL else -5}",
            "-o",
            library_path,
            Path(__file__).resolve().with_name("shift_wall_clock.c"),
        ],
        check=True,
    )
    compute_node = cluster.start_mount("compute", env=cluster.environment | {"LD_PRELOAD": str(library_path)})
    backup_path = cluster.directory / "backup"

    (login_node / "result").write_text("old value")
    subprocess.run(["rsync", "-a", login_node / "result", backup_path], check=True, timeout=60)
    before = os.stat(login_node / "result")
    time.sleep(1.5)  # rsync compares whole seconds.
    with open(compute_node / "result", "r+") as file:
        file.write("new value")
        file.flush()
        os.fsync(file.fileno())
    time.sleep(6)  # The offset has passed, so the result is permanent.
    after = os.stat(login_node / "result")
    subprocess.run(["rsync", "-a", login_node / "result", backup_path], check=True, timeout=60)
    is_mtime_changed, is_ctime_changed = (
        after.st_mtime_ns != before.st_mtime_ns,
        after.st_ctime_ns != before.st_ctime_ns,
    )
    backup = backup_path.read_text()
    print("expected: file='new value' backup='new value' mtime changed=True ctime changed=True")
    print(
        f"got:      file={(login_node / 'result').read_text()!r} backup={backup!r} "
        f"mtime changed={is_mtime_changed} ctime changed={is_ctime_changed}"
    )
exit_with_verdict(backup != "new value" or not is_ctime_changed)
