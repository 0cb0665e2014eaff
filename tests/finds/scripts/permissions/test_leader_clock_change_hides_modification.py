"""A file is opened while the leader's clock is 30 s behind. After that clock has been corrected, a write
through this descriptor changes neither mtime nor ctime, so rsync keeps the old backup.

The mounts' clocks are right throughout. The control corrects the servers' clock before the open.
"""
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.local_cluster import SharedCluster
from harness.script import IS_CONTROL, report_verdict

with tempfile.TemporaryDirectory() as directory:
    flag_path, library_path = Path(directory, "is_slow"), Path(directory, "slow_wall_clock.so")
    source_path = Path(__file__).with_name("slow_wall_clock.c")
    subprocess.run(
        ["cc", "-shared", "-fPIC", f'-DFLAG_PATH="{flag_path}"', "-o", library_path, source_path], check=True
    )
    flag_path.touch()
    os.environ["LD_PRELOAD"] = str(library_path)
    with SharedCluster() as cluster:
        del os.environ["LD_PRELOAD"]
        login_path, compute_path = cluster.mount("login") / "result", cluster.mount("compute") / "result"
        backup_path = cluster.local_directory / "backup"
        if IS_CONTROL:
            flag_path.unlink()
        descriptor = os.open(compute_path, os.O_CREAT | os.O_WRONLY)
        flag_path.unlink(missing_ok=True)
        time.sleep(2)
        with open(login_path, "r+") as file:
            file.write("old value")
        subprocess.run(["rsync", "-a", login_path, backup_path], check=True, timeout=60)
        before = login_path.stat()
        time.sleep(2)  # rsync compares whole seconds.
        os.pwrite(descriptor, b"new value", 0)
        os.fsync(descriptor)
        os.close(descriptor)
        time.sleep(2)
        after = login_path.stat()
        subprocess.run(["rsync", "-a", login_path, backup_path], check=True, timeout=60)
        backup = backup_path.read_text()
        print("expected: backup='new value', and mtime and ctime change")
        print(
            f"got: file={login_path.read_text()!r} backup={backup!r} "
            f"mtime change={after.st_mtime - before.st_mtime:.3f} s "
            f"ctime change={after.st_ctime - before.st_ctime:.3f} s"
        )
sys.exit(report_verdict(backup != "new value"))
